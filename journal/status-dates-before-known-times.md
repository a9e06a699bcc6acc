# Statuses and outages were dated before times that they must follow

**Status.** The slow clock that this entry leaves is fixed; see [status-stamps](status-stamps.md).

**Found by.** The tests of the dashboard under wrong clocks.

**How it showed.** After a site's clock was set back, its fresh data seemed older by the whole step. A gateway that a restarted
historian had not heard was down since the deployment's start.

**Cause.** Only a clock that was ahead was corrected, and an unheard gateway was silent since the time 0.

**Fix.** A status is no older than the one before it, and an answer no older than the historian's boot. An outage starts no
earlier than the last status. A clock that was behind from the first status on still looks like a delay.

**Test.** `StatusTableTest.AClockThatIsSetBackMakesAStatusNoOlderThanTheOneBefore` and `AnOutageStartsNoEarlierThanTheLastStatus`.
