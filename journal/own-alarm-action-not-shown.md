# With two historians, a login does not see its own alarm action at once (TL10)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promise.** DSH7.

**How it shows.** No fault. After status 200, the same login's next `/api/state` lacks the action in 3 to 10% of the tries, and that snapshot is then cached for 1 s. Never with one historian.

**Cause.** `operations/deployment/alarm_client.cpp:36` returns at the first historian's answer, which need not be the one whose store `watch` reads.

**Script.** `tests/known_bugs/scripts/own_alarm_action_not_shown.py`
