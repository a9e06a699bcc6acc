# A true wrap onto 0 was retracted

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by** `fault_search --devices`, seeds 72000074, 84000102 and 84000930, and `RegisterProperty`, seeds 108784 and 160043.

**How it showed.** A total fell by 1 to 5 m3 of true water, when a count wrapped exactly onto 0 and its site then rebooted. A spill that began as a false 0 ended, and wrapped within a minute, was unknown.

**Cause.** The retraction ignored that the next count confirms the step. The site logged no reading between the return and the wrap, so the ledger had not seen the count rise.

**Fix.** A wrap keeps its volume if the next count lies between its end and its start. `spills.csv` still marks the interval. While a meter has its alarm, the site also logs the reading before a wrap.

**Test.** `Metering.AWrapOntoZeroKeepsItsVolume*`, `FaultSearch.WrapOntoZeroRegression*` and the named seeds of `RegisterProperty`.

**Seed 108784** rested on 65,534, which devices use as an error code, and the next boot read a lower count. The retracted step had a row of its own, apart from the outage
that caused it. They are now one row, and the test does not accept a pattern's neighbours as a cause.
