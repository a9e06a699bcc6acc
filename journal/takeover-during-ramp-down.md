# A takeover restarts a pump 3 s after the PLC's own logic stopped it (TC7)

**Status.** Fixed; see [pump-limits-and-feedback](pump-limits-and-feedback.md).

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** BR1 (P1), SAF5. It was a lead under SF3, and has another cause.

**How it shows.** The PLC stops a pump, whose feedback ramps down for 30 s. The controller takes it over "as it stands" with *set* 0.97, which **starts it after 3 s of rest** (minimum 60), below its stop depth, and stops it 20 to 37 s later (minimum 120).

**Cause.** `Guard::may_feedback_lag` (`core/controller/safety/guard.cpp:271`) ignores a changing position once the minimum run has elapsed, and a ramping pump counts as running.

**Script.** `tests/known_bugs/scripts/ramp_down_restarts_pump.py`. Its first version started the controller at the stop, and showed the bug in only 1 of 4 later runs.
Started 8 s after the stop it showed in 4 of 5, so the script makes three attempts. What decides it was not traced.
