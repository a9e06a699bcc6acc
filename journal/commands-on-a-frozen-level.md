# Commands on a frozen level prolonged a dry run

**Status.** A PLC without the cut-out or *return* is no longer driven; see [control-block-version-2](control-block-version-2.md) and [plc-acceptance-test](plc-acceptance-test.md).

**Found by** reading the known issues. Under a PLC without the cut-out, a pump ran dry for 129 s in a test, although the heartbeat had stopped at the fourth repeat.

**Cause.** Until the fifteenth repeat the guard went on commanding, and each applied command restarts the watchdog.

**Fix.** From the fourth repeat, a site sends no command that leaves a driven pump running, except a lockout or one that a limit demands. The run ends within 80 s.

**Tests.** `HeartbeatTest.CommandsOnAFrozenLevel*` and `TheLastPumpStillStops*`.

**Cost.** While a pump runs at a level that repeats by chance, a command waits for the next decision.

## What remains under a PLC that lacks a rule of the control block

| case | why the controller cannot fix it |
| --- | --- |
| a dry run after the controller or its disk fails | A dead controller sends nothing, and P2 forbids a command without its record. Only the watchdog is left. |
| 80 s on a frozen level | Fewer repeats occur in a still level. A stop on them would break the minimum run, and be wrong if the well is filling. |
| a dry run on a level that reads high | The readings are those of a pump that matches its inflow. The level below the pump could tell them apart, but only at a free outlet with no other inflow. That was not tried: a false verdict would stop control in a storm. |
| starts that no controller saw and the PLC lost | No start and six starts leave the same registers and the same disk. To assume six forbids every start for an hour after each power cut. |
| an actuator stays driven without *return* | Such a PLC frees all actuators or none, and that would end another's override. |
| a constant 0 is suspect | A dead gauge gives the same readings, and to trust it would hold water back without limit. |
