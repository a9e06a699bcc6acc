# A frozen PostgreSQL server left SCADA good for 35 s (CN17)

**Found by** a tester.

**How it showed.** With the server stopped by SIGSTOP, every value kept quality 192 until the query timed out. The manual promises 8 s.

**Cause.** The bridge read the store in its only thread, so it published nothing and sent no PINGREQ meanwhile.

**Fix.** The read runs in another thread. If it has not ended within 6 s, the bridge publishes the phase `waiting` with stale values, and goes on serving its session until the read ends.

**Rejected, by reasoning.** Cancelling the query after 6 s would never finish a slow read, and the reconnection blocks too.

**Cost.** A read that is merely slower than 6 s now makes the values stale for a moment.

**Test.** `NodeStateReader.AFrozenStoreMakesTheValuesStaleWithoutBlockingTheBridge`. The tester's script, on a real PostgreSQL, exited 1 before and 0 after.
Each new test was seen to fail with the fix undone.
