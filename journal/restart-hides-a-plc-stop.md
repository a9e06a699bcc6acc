# A PLC's STOP that ends with a restart reads as "no spill, complete" (VR5)

**Status.** Open.

**Found by** a tester of the fix in [spill-witnesses](spill-witnesses.md). It is no regression: the fix of CN2 is incomplete.

**Promises.** RET3, RET5.

**How it shows.** The PLC is in STOP for 550 s while 120 m3 spill, and `plc_failure` is raised. A power cycle of the cabinet repairs it in 20 s. The return has 0 spills, 0 m3 and `complete` true.
With `--level` the level fails instead: the return is incomplete, but only the first 70 s of the outage are an unknown interval, and the spill lies after them.

**Cause.** `StopDetector::has_seen_stop_` and `meter_logger.cpp` mark the outage only at its end, from memory. `analysis/report/spills.cpp` accepts a silence of up to 30 minutes between two boots, and ignores the logged `plc_failure`.

**Script.** `tests/known_bugs/scripts/restart_hides_blind_period.py`
