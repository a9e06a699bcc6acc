# A handover cleared `stuck_actuator`, and broke P4 under an older PLC program

**Status.** Partly replaced. [control-block-version-2](control-block-version-2.md) requires *return*, so the return by the watchdog is gone.

The independent test of the handover found both.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A gate jammed at 28%, and its alarm cleared 5 s later, when the site handed over. | An undriven actuator has no known target, so it never counted as stuck. | A stuck actuator stays so until it moves, or is driven or locked out. | `ActuatorMonitorTest.AGateStaysStuckUnderTheHardwareUntilItMoves` |
| Without *return*, a site released 4,378 L/s against a holding of 254. | The guard opened the gate fully while it waited for the watchdog. | The gate keeps its setting, unless another actuator delays the watchdog. | `GuardTest.P4AGateThatAwaitsTheWatchdogKeepsItsSetting` |

A jam that begins under the PLC's own logic still raises no alarm, since the controller cannot know what that logic commands.
