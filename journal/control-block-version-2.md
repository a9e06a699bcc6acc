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
- The fail-safe still opens a gate at its full rate. [Every ramp](fail-safe-ramp.md) added flooding.

## Tests

`OrderOutcomeTest`, `DefectivePlc` and `Version1Plc` in `tests/plc`, and `test_a_version_1_plc_keeps_its_lockout*`, which starts from released deployments.

| former known issue | passing tests |
| --- | --- |
| A pump runs dry without the cut-out | `DefectivePlc.TakesLockoutsAndReleasesAndNoSetting/2`, `ActuatorsTest.P1TheCutOut*`, and the two planted defects of the cut-out in `test_a_planted_defect_fails` |
| A power cut loses pump starts | `StartsThatNoControllerSawOutlastAPowerCutAndAnEmptyDisk`, `TheRestAfterALongRunOutlastsAPowerCut`, and the planted defects "did not retain its starts" |
| A PLC without *return* stays driven | `ReturnsOnePumpAfterItsMinimumRunWhileAnotherIsOverridden`, the planted defect "is still driven", and `DefectivePlc.*/0`, since version 1 is never driven |

`ACheckpointWithControlBlockVersion1KeepsItsOrders` restores a plant that 839d36b saved. The commands after such a checkpoint hold version 1's words, so the journal now has a new input kind for version 2.

## Shadow mode was silent

A site that fell to shadow mode because of its PLC said so only in its own log, and `apply` exited 0, so an operator could believe that a city was in control.
It now raises `plc_defect`. The historian could instead compare the reported mode with the configured one, but that is an inference, and wrong throughout a rollout.
`apply` asks each live site after its other steps, so a defect blocks no change. It waits only for the sites that it has rebooted.

## Memory

The largest site's arena had 64 bytes free. The orders were suspected, but a received order's author takes only 192 bytes. Sixteen copies of the ideal meter's
configuration, which differed in one index, took 1,280; sharing one freed 1,152. `must_replace_watchdog` was kept: it takes one bit, and protects a pump whose cut-out fails in service.

## The upgrade of a running deployment

The programs of 839d36b ran the pilot's ten sites in control, on that release's stand-in PLCs, with three lockouts of two gates, an override and a spill. Then `backup`, new programs, `restart` and `apply`,
two releases on version 1, new PLC programs (one through `--test-plc`, one under a lockout), and the last release. All 231 earlier records stayed, with no gap or conflict, the spills summed exactly,
and each gate was locked after each step until its last release; the one under a lockout was latched again by its site. Nothing needed a fix, but the changelog lacked the steps.
