# With two historians, a login does not see its own alarm action at once (TL10)

**Status.** Fixed.

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promise.** DSH7.

**How it shows.** No fault. After status 200, the same login's next `/api/state` lacks the action in 3 to 10% of the tries, and that snapshot is then cached for 1 s. Never with one historian.

**Cause.** `operations/deployment/alarm_client.cpp:36` returns at the first historian's answer, which need not be the one whose store `watch` reads.

**Fix.** The client waits for every historian, for up to 1 s after the first answer, and repeats the submission to those that have not answered. Waiting only for the selected store's historian was rejected, by reasoning: the selection can change before the next read.

**Cost.** An action takes 1 s while a historian is down.

**Test.** `AlarmClient.ReturnsOnlyOnceEachHistorianHasStoredTheAction`. The tester's script had 4 stale reads in 200 before, and none after.
Each new test was seen to fail with the fix undone.
