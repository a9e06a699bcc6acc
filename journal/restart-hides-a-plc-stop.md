# A PLC's STOP that ends with a restart reads as "no spill, complete" (VR5)

**Found by** a tester of the fix in [spill-witnesses](spill-witnesses.md). It is no regression: the fix of CN2 is incomplete.

**Promises.** RET3, RET5.

**How it shows.** The PLC is in STOP for 550 s while 120 m3 spill, and `plc_failure` is raised. A power cycle of the cabinet repairs it in 20 s. The return has 0 spills, 0 m3 and `complete` true.
With `--level` the level fails instead: the return is incomplete, but only the first 70 s of the outage are an unknown interval, and the spill lies after them.

**Cause.** `StopDetector::has_seen_stop_` and `meter_logger.cpp` mark the outage only at its end, from memory. `analysis/report/spills.cpp` accepts a silence of up to 30 minutes between two boots, and ignores the logged `plc_failure`.

**Fix.** The site logs a `meter` record `unobserved` as soon as its PLC has been silent for 35 s, or its level can no longer vouch for a count that stands still. The meter's next reading ends that state.
If that reading is of a later boot, the historian books the interval as a lower bound. It is no fault of the meter, so it raises no `meter_fault` and puts no later reboot in doubt.

| option, judged by reasoning | why not |
| --- | --- |
| Let the report read `plc_failure` | The totals of the dashboard and SCADA would still be exact. |
| Treat every `at_crest` before a boot as open | A replay would revise volumes that an earlier release stored, so two stores could differ. |
| Let the next boot read its ring | A replaced disk has no ring. |

**Cost.** One record for each outage, and one for each reading while a level is missing. An outage of the link alone that ends with a restart is now unknown too, because the new boot cannot compare the PLC's clock.

**Tests.** `SpillWitness.AStopOfThePlcThatEndsWithARestartIsUnknown`, its two neighbours, and `RiverMeterTest.ASilentPlcIsLoggedOnceAsUnobserved`. The property test now ends half of its faults with a power cycle, and passes 2,000 new seeds from 700001.
The tester's script, on the real programs, exited 1 before and 0 after. 200 new seeds of `fault_search --devices` from 810000 pass.

**A changed check.** Seed 9100025 of `--devices` has a PLC outage that ends in a power loss, and its checker knew no cause for the new mark. It now accepts a mark across a boot after an `unobserved` record, if the PLC was silent, the level was in doubt, or the water stood at the crest.
