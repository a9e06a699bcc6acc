# A meter that moved to another site was booked twice

**Status.** Partly replaced. One replay now orders all of a meter's readings; see [meter-interval-classes](meter-interval-classes.md) and [meter-checkpoints](meter-checkpoints.md).

**Found by.** The independent test of the PLC connector, and that of the operator's tools.

**How it showed.** After 40 m3, a move and 2 m3 more, `spills.csv` and `records` had 82 m3 and two counted spills. The outfall of an added
site had no series in `/metrics`, and a row of unknowns for good.

**Cause.** Everything was kept by totaliser, and a node has one at each site that was ever given it. Each started at 0.

**Fix.** The historian keeps the first and last reading of each boot of such totalisers, and derives their volumes again when another site's
records change the picture, so the order of arrival does not matter. A store that has the double volume is corrected at the historian's next
start. All readers group by node. A marker from `apply` was rejected: it would not cover a move back, a blocked rollout in which both sites
read the meter, or existing stores.

**Test.** `MovedMeter` in `log_test`.

**Cost.** The historian reads the whole logs of those sites at its start, at each of their boots, and at each reading while both read the
meter.
