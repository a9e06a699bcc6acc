# Control block version 2: the PLC records what the controller used to infer

## The problem

Eight known issues had one cause. Version 1 gave each actuator one latch and four words that the PLC stored without reading, and the format was frozen.
So the controller inferred what had happened while it was down: a restart from a jump of the clock, a latch from zeroed words, lost starts from a count that
looked too low. Each patch added a rule, and each rule had a history that looked the same and needed the opposite answer. The worst: a release cleared
a latch that a second crew had set at the site. No physical PLC had run version 1.

## The decision

The PLC executes orders and records each fact in a register of its own ([plc.md](../docs/plc.md#the-control-block)). The site compares those registers with its last
report, and logs the difference as outcomes. `ModuleHistory`, `PumpHistory`, `StartStore`, `find_repair`, the estimate of the PLC's counter and the return by the watchdog are gone.

| question | options | choice, and why |
| --- | --- | --- |
| What does an order command hold? | The whole new set of words, as in version 1, or one operation | An operation. "A release frees only its own slot" is then a property of the PLC, which a test can prove. It also leaves a running countdown alone. |
| Who picks the next version? | The PLC adds 1; the PLC mixes in the order's id; the controller sends it | The controller. A counter repeats in a new PLC, for which old signed orders are still in transit. Mixing needs arithmetic that overflows differently on each PLC. |
| How does a boot tell a release from a lost lockout? | From the logged receipt of the release, as before; or the PLC records the id that the last order ended | The PLC. The receipt is wrong when a second order takes the turn while the first one's command is in flight, and is missing on an old disk. |
| Can an operator remove a local latch? | Yes, by the id of that one setting; no | No. It is a switch with a padlock, and the person who set it is not on the network. |
| Does a restart change the version? | Yes; no | No. The order that stored the override has changed it already, so a repeat is outdated, and a lockout would lose a round trip. |
| Is an override stored before or after its setting? | Before: no outcome then means that it never acted. After: `acknowledged` means commanded | After, as before. An override that loses its turn in between is `ended_unknown`. |
| A PLC with version 1, or without a switch | Refuse to boot; treat the actuator as stuck; shadow mode | Shadow mode, which the law and the mesh already handle. Refusing to boot would strand its lockouts. |

## What went wrong on the way

- With the local latch's age only in the PLC, a pending override outlasted a latch and a new PLC. The site now notices that the latch count has fallen.
- Version 1 sent a command to clear an expired override. That command hid an earlier trip from the next boot, by accident. Without it, every boot raised `hardware_trip`
  again, so a boot now looks for the alarm in its log.
- The removal of a local latch stayed `pending` for ever, and held back later releases. The historian now refuses it.

## What remains

- An old disk together with a new PLC latches a released lockout again. The site cannot know, and waiting for the historian would endanger a crew. It logs `restored`.
- A new PLC gets one lockout back every 10 s. The first one locks the actuator.
- The fail-safe still opens a gate at its full rate. A ramp changes what the hardware does in every fault run, and was not tried.

## Tests

`OrderOutcomeTest`, `DefectivePlc` and `Version1Plc` in `tests/plc`, and `test_a_version_1_plc_keeps_its_lockout*`, which starts from released deployments.
