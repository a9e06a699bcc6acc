# A first boot took stored water for a gauge's offset (ST10, ST8)

**Found by** a tester of studies, where each segment is a first boot. A tank that held 0.3 to 0.4 m released 235 L/s against an allocation of 50. In a thaw the false offset lasted 41 h.

**Cause.** The offset started from the first reading in any mode. [going-live](going-live.md) had rejected that for later boots, and kept it for the first.

A steady high reading is an offset or a steady flow, and no sensor of the site tells which.

| option | result |
| --- | --- |
| learn offsets in shadow mode only | `standard/30/8309` with gauges 0.2 m high and no shadow period: 232 gate moves and 11 m3 of overflow on a dry day, from 9 and 0 |
| use an unconfirmed offset only for the decision to wake | the gates still close in each awake period, and a feigned runoff ends a permit with no cause |
| drop the offset once the level falls | not built: a large tank breaks P4 before it has fallen by 3 cm, and a thaw never falls |
| **in doubt, leave the actuators to the hardware; control uses raw readings** | both reproducers pass, and so do the tests of going live |

An offset is confirmed once shadow mode has seen it fall by less than 3 cm in 30 minutes, which also covers a pilot that starts while a tank drains. The entry on the disk has version 2; one of version 1 counts as confirmed if it records a shadow boot.
A site whose own gauge has an unconfirmed offset over 5 cm prolongs its rest until a rain map shows rain, or its level has risen as far as would wake the mesh. The audit accepts that under its existing rule for rests.

**Two regressions, found by a tester of this fix.** A site that prolonged its rest read its rain gauge twice for one sample, and so published no level: the others lost their permits, and a town spilled 591 m3 for 0.
And a restart in shadow mode discarded a confirmation; it now keeps one if it finds the same offsets. `test_a_rain_gauge_at_a_site_that_boots_on_stored_water_is_heard` and the test of the calibration show them.

**Cost.** A site that first boots on stored water lets that water go, and without a rain map it joins the next storm only once its level has risen 0.2 m.
A gauge that is truly over 5 cm high, and was never in shadow mode, is now used as it reads in a storm.
The example's mock PLCs showed a constant 0.3 m, so their gates were never taken over and 16 tests of deployments hung. They now show 0.06 m, a level of dry weather. That changes those tests' workload, and no second person has checked it.
Steady rain that lasts through the whole shadow period can still be confirmed as an offset, until the level first falls.

**Tests.** `tests/evaluation/test_first_boot.py` (all six fail at c8044460), and `CalibrationTest.OnlyASteadyLevelInShadowModeConfirmsAnOffset`.
Seed 4 of the thaw, which its finder had not traced, passes too; I did not trace it either.

**The example's PLCs** showed 0.3 m in dry weather, up to 0.25 m above the model's level. Sites that first booted in control took that for an unconfirmed offset and drove nothing, so 15 deployment tests waited until their timeouts. The example now shows 0.06 m.
