# A PLC that refuses writes raises no alarm at rest, while a lockout fails again and again (TC10)

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** ORD4, ALM1. No page promises this alarm in so many words.

**How it shows.** The PLC answers function code 16 with exception 1. About 25 lockout commands in 15 minutes are `not_applied`, the order stays `pending`, and **no alarm is logged**. Only the site's standard error has the cause.

**Cause.** A write fault reaches only the diagnostics (`core/plc/plc_io.cpp:89`), and the trip detector counts only refused *set* commands (`core/controller/safety/command_issuer.cpp:130`).

**Fix.** Six cycles in a row with a failed write raise `plc_defect`, and the first without one clears it. The heartbeat or the synced key is written in each cycle, so this needs no order.

`plc_failure` would mark the site's readings and totals as missing, although they are good. A defect that reboots the site into shadow mode would stop it for good, since a boot must write its count.

**What remains.** A PLC that takes heartbeats and refuses only the command registers raises no alarm at rest.

**Test.** `WriteProtectedPlc.RaisesAnAlarmAtRestUntilItTakesAWriteAgain`.
The new tests of this bug were seen to fail without the fix.
