# Loans still flood a long shared pipe (VC6)

**Status.** Open.

**Found by** a tester of the fix in [shared-pipes](shared-pipes.md). It is no regression: the fix of CL10 is incomplete.

**Promises.** BR11, HRM1.

**How it shows.** With `design_storm_mm_per_h = 0`, two tanks drain through a manhole without a site, which has 4 ha in 6 mm/h, and 2,000 m of 0.6 m pipe. The manhole floods 39 m3 (`passive` 0, c8044460 408), and the audit says `held`.
With 1,500 m and 5 ha it floods 10 to 17 m3 in three seeds, and nothing with a relay on the pipe. It was not seen at the defaults.

**Cause.** Read, and not traced: `core/controller/mesh/bottlenecks.cpp` takes arrivals minus releases for the runoff. A raise passes for a fall of the runoff until its water arrives, and what floods never arrives,
so the estimate errs low while the pipe is overfilled.

**Script.** `tests/known_bugs/scripts/loan_floods_long_shared_pipe.py`
