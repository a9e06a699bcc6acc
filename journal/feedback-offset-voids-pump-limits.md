# With the reference PLC program, a feedback of 0.003 at a stopped pump voids all pump limits (TC6)

**Status.** Fixed; see [pump-limits-and-feedback](pump-limits-and-feedback.md).

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** BR1 (P1), SAF5, PLC8; docs/plc.md says that a pump counts as stopped below 5%.

**How it shows.** Under alternating overrides the controller commands **10 starts in 20 minutes (limit 6 an hour) and runs of 50 to 60 s (minimum 120)**. The PLC counts 1 start, and there is no alarm.

**Cause.** Both reference programs take `position > 0` for running (`examples/pilot/plc_program.py:123`, `plc_program.st:160`), so the count and the run state's age never change.
The guard relies on them alone (`core/controller/safety/guard.cpp`, `can_switch_pump`), although it knows its own commands. The earlier find 14 of `../shared/reproducers/plc` fixed only the controller's threshold.
A fix of SF3 that uses the age of the last change would cover the run and the rest, but not the count.

**Script.** `tests/known_bugs/scripts/feedback_offset_voids_pump_limits.py`.
