# An empty wet well kept its branches off the mesh

**Found by** `fault_search`, seed 81500061 with `--storage-trial --rain-gauges --gauge-offsets`. Two sites were in `fallback` long after the last fault.

**Cause.** No fault took part. Their parent is a well behind a siphon that never filled, so it was empty for the whole run. With a negative offset its gauge read a constant 0, which is suspect, and under P1 a suspect site sends no downstream state.

**Fix.** A pump's dry-run cut-out is a second witness. Zeros do not count as repeats while it has been active since the first of them. Once it ends, a gauge that has failed at zero is suspect within the usual 5 minutes, and no cut-out clears that verdict.
Forgetting the repeats at every cut-out was rejected on paper: a well that cycles around that level would hide a dead gauge.

**What remains.** A manhole or a gate has no such switch, and [its constant zero stays suspect](open-limits-of-a-site.md). In seeds 140600056, 140200154, 141000127 and 141000161, a site of that kind on the route to the inlet was suspect at a reading of 0.
Its branches then rightly follow the local rule. `KnownBugs.AGaugeAtZeroKeepsItsBranchOffTheMesh` pins one of them.

**Tests.** `FaultSearch.AnEmptyWellKeepsItsBranchesOnTheMesh` is the seed, and fails without the fix. The two `LevelSwitchTest.AConstantZero…` were not run without it.
