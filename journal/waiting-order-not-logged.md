# `watch` did not log an order that was waiting when it stopped (CN21)

**Found by** a tester. A lockout with `wait_s` 300 was stored and latched later. `watch` got SIGTERM during the wait, and its log had no line for it.

**Cause.** The only line followed the historian's last answer. An order whose request ended with a timeout had none either, although it may be stored.

**Fix.** `watch` logs `sending lockout G by "crew"` before the first message leaves, and the line with the id afterwards as before. Logging at the first answer would still miss an order whose answer is lost.

**Cost.** A refused order has a `sending` line too.

**Test.** `DashboardTest.AnOrderIsLoggedBeforeItsAnswer`. The tester's script exits 1 before the fix and 0 after it; the unit test was not run without the fix.
