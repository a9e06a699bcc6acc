# Measured, suspect and unknown intervals

**Problem.** A total was shown as "at least 65.5 m3" where nothing had spilled, and `fault_search --devices` seed 184000204 booked 188,472 m3 with no mark.
The ledger had two classes, exact and lower bound, so a rise that might not be water had to be either booked or dropped. Each earlier fix chose one of the two for one pattern of readings.
That gave a ledger, a step retractor, a spike matcher, reading spans, moved meters and fingerprints, with 21 documented rules. A move in a spill kept 70 of 120 m3.

**Decision.** A third class, suspect, is reported beside the total and never in it. With it, no rule has to guess:

- `classify_interval` is a pure function of the previous state and one record.
- `match_falls` replaces the retractor and the spike matcher. If a wrong value W began in a measured interval and ends with the fall F, the true total is the measured sum less F.
  So it does not matter which rise was wrong: without any one rise of at least F, the sum is a lower bound. The nearest in size is only the likeliest.
- One replay orders all of a meter's readings by the generation that `apply` gives each move. The old site books all it saw, and the new one only counts above those.
- A rise that no site observed is measured only up to the step that a site accepts between two samples. Up to there an outage hides nothing that observation would have caught.
  This also made the street meters' idle readings unnecessary, 96 a day for each site: they only bounded that rise.

**Options for the falls,** on `MeteringProperty` (20,000 seeds) and `RegisterProperty` (10,000):

| option | seeds with water that never spilled | seeds with more suspect rises than falls |
| --- | --: | --: |
| match each step by itself, and let any later rise of 3/4 of a fall end it too | 40 | 252 |
| no 3/4 rule once an earlier rise is suspect | 40 | 168 |
| sum consecutive implausible steps, so that a sentinel and its return cancel | 3 | 0 |
| and keep each value on the way as a count to which the meter may return | 0 | 6 |
| and skip placeholders among those, and match each fall that remains by itself (chosen) | 0 | 0 |

The plain sum failed where a meter came back from a high wrong value, showed 0 and then returned: the true count was only a value on the way.
Matching only the sum also failed a unit test in which two errors ended together, since no single rise was as large as both.

**Rejected without building.**

- Every rise after a fall is suspect until the old count returns. It is the simplest true rule, but one reset of an old meter would leave years suspect.
- Suspect only the fall's size, and keep the rest of the interval. A row has one integer for its volume, and an interval holds at most a minute of water.
- Every rise across an outage is a lower bound. It is true, but any reboot in a spill would mark an outfall for good. The fault model lists the fall that this would cover.

**Wrong guess.** A suspect rise at first did not count as a failure of the meter, to spare later outages their marks. That missed water without a mark in 9 of 300,000 seeds.

**What it costs.** True water becomes suspect in these cases, which the old rules measured: a reset of a count that is no larger than one earlier step; a restored count of exactly one step; a rise across a move;
a new site's rises under the old site's highest count for a day. An exact return from 0 no longer restores the coverage of the time between.

**Size.** The meter code went from 2,634 to 2,851 lines, with the overflow without a meter. The review expected 1,400; the site's tracker, its logger and the packed float are unchanged.

**Booked totals.** The migration marks each ledger, and the historian then notes the site's last key and the total. A replay keeps the stored volumes up to that key while they add up to that total.
That check needs no hook in repair or merge: a late record is stored with 0, and a deleted row changes the sum. Keeping the old ledger for old rows was the alternative, and would have deleted nothing.

**A clock that is set forward** in a spill added the step to its duration. The historian's measured offset for each epoch was the first plan, but it lives only in its store and is late by seconds.
The controller sees the step itself, because that is why it boots again, so its `shutdown` record now has it. Shifting that boot's dates was rejected: a right clock that is set wrong would move a year of right dates.
Only the duration of the spill across the step changes. With real processes under libfaketime, a spill of 500 s with a step of 600 s got 504 s, between dates 1,105 s apart.
A step while the controller is down is the difference of two boots' measured offsets, which the historian stores in `clock_steps` if it is 30 s or more.
Storing each epoch's offset was rejected: months of drift would pass for a step. A right clock always measures as 0, since a delay is not taken for a lag.

**Idle readings at rivers stay** at 96 a day. Within a boot, the absence of a flag proves coverage at any period. But a crash loses the coverage since the last reading, and for an outfall without a meter also the knowledge that it was dry.
A longer period needs the time of each boot's last status in the store first.
