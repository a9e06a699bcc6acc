# One bad register disabled a whole site, and another was trusted

**Found by** testers.

| id | trigger | effect |
| --- | --- | --- |
| CN4 | NaN in a downstream level or a position | No lockout, no log of a spill, and the alarm "the PLC does not answer". |
| TC12 | A Modbus exception for the rain counter | The same. |
| CN11 | A downstream level of 65.535 m | The gate opened with the reason `mesh`, and no alarm. |
| TC5 | A downstream level that freezes in a surcharge | The same. |

**Cause.** The driver had two answers to a bad value: discard the sample, or clamp the value. Only the site's own level had a monitor.

**Fix.** No value and no refused request discards a sample. The driver marks what is invalid, and `ActuatorSensorCheck` judges positions and downstream levels. While one is invalid the law pauses and the site's figures in the mesh expire.
From the third such sample the site raises `suspect_sensor` and returns its actuators through the guard. Lockouts, spills and the overrides of gates do not depend on the check; for pumps see [override-with-invalid-feedback](override-with-invalid-feedback.md).
An invalid target in the control block is now a defect of the PLC, under which lockouts apply. Commissioning gives each actuator an `outlet_range_m`.

| option | why not |
| --- | --- |
| Treat it as a suspect level | Stops overrides and the level's use for spills, and hands over by the watchdog, which ignores a pump's limits. |
| Go on with the last valid value | That is the frozen gauge. |
| Bound the downstream level by the site's own range | A force main or a tide can stand higher. |
| Count any constant downstream level as frozen | A free outfall reads a constant, and a low reading errs to the safe side. |

**Tests.** `tests/plc/invalid_reading_test.cpp`.

**Cost.** `suspect_sensor` does not say which gauge has failed, so the dashboard doubts the site's level too.

**An invalid position in a status.** It showed the last valid one, also in `levels` and, with good quality, in SCADA. The byte now has the value 127, which is null in `levels`, the API and SCADA, and which `replay` skips.
A historian of an earlier release shows 127%, so it must be upgraded first, as `restart` does. The test is `test_an_invalid_position_is_unknown_and_not_the_last_valid_one`, which fails on the programs of 210266ca.
