# Overrides gained time from a discontinuous counter

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

**Found by** the independent test of the record of orders, and in the known issues. In each case a gate stayed overridden after the dashboard showed the end.

| trigger | cause | fix |
| --- | --- | --- |
| It expires during an outage of its PLC, whose counter stands or restarts. | The repair had no time left and was dropped, so the old words counted on the new counter. A waiting successor could displace the repair too. | An expired repair is stored with no time left. The words stay marked as outdated until their version changes. |
| The controller's machine is frozen. | Every jump of the counter passed for a restart. | A counter above its expected value is trusted. |
| The PLC restarts while its controller is down, and the counter passes its old value. | The counter was the only evidence. | A PLC without a command since its power-up has restarted, if the log shows that its counter has not run with the site's clock. The historian sends the override again. |

**Tests.** `OverrideDurationTest` and `AnOverrideDoesNotGainTimeFromACounterThatRestartsUnseen`.

**Cost.** In the last case the override pauses until it arrives again. So does one that was never commanded, at a boot after a clock step,
and one whose PLC restarts its counter at over a day above the old value.

**Failed attempt.** At first a boot with an empty disk trusted the age alone, and paused an override that a pump's protection had outranked throughout
(`--orders`, seed 800352). A restart together with a lost disk therefore stays open: `ABootWithAnEmptyDiskFindsSuchARestart`.
