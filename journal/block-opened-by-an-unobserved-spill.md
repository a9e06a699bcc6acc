# A 12/24 block that an unobserved spill opened counts a period late

**Found by** a tester in simulated stores, and reproduced there.

**How it shows.** A PLC is without power from 21:00 to 23:00 on a month's last day, and an outfall spills unseen at 22:00. It spills again at 03:00. The true counts are 1 and 0; the returns have 0, incomplete, and 1, complete.

**Why it stays.** Without the first spill, the readings are the same and the true counts are 0 and 1. So the only figures that are lower bounds in both cases are 0 and 0, while both months together have at least 1.
No rule can keep both promises, that each figure is a lower bound and that periods add up. Counting 0 twice was rejected, by reasoning: any unknown minute before a month's end would then remove an observed spill from the year's count.
The manual now says that such a block can count a period late.

**Test.** The expected failure `PeriodReport.KnownBugABlockThatBeganInAnOutageCountsInTheNextPeriod`.
