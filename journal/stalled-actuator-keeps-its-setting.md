# A working actuator that misses its target by 1.5% (gate) or 6% (pump) is left at its last setting (TC1)

**Status.** Fixed; see [actuator-short-of-target](actuator-short-of-target.md).

**Found by** a tester, at c8044460. Severity: high. Source paths are under `src/`.

**Promises.** BR6 (P4), BR8, BR9, HRM1, PLC6. It needs no fault.

**How it shows.** A gate's positioner has a deadband of 1.5%. It shuts for a surcharge, stands at 0.015, and is declared stuck. The manhole
then empties, but the gate **stays shut for all 3,600 s** observed, while the tank rises from 0.9 to 2.3 m. At 0.5% it opens after 30 s.
A pump whose speed feedback tops out at 0.94 **runs for all 1,200 s into a surcharged manhole**; at 0.96 it stops after 5 s.
`stuck_actuator` is raised, falsely. By the code `--test-plc` passes both: it accepts 2.5% for a gate and any speed from 5% for a pump
(`services/controller/actuator_acceptance.cpp:152`), and no page states the monitor's tolerances.

**Cause.** `core/controller/safety/actuator_monitor.h:67,79,81` counts 1% and 5% as a stall. A stuck actuator is then `unavailable`
(`safety/command_issuer.cpp:202`, `control/owner_law.cpp:169`), so it stays driven at its last target and the heartbeat goes on. The verdict
needs a new target or a movement to clear, and the law never sends one. Wider tolerances are not enough: a gate that debris stops at 0.1, and that could open, is also held for 3,600 s (`--obstruction`).

**Scripts.** `tests/known_bugs/scripts/gate_deadband_freezes_gate.py`, `tests/known_bugs/scripts/low_speed_feedback_keeps_pump_running.py`.
