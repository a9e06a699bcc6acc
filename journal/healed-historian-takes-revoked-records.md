# A historian that was cut off during `revoke` takes the revoked gateway's records (VO4)

**Status.** Open.

**Found by** a tester of the fix in [missed-revocation](missed-revocation.md). It is no regression: the fix of KL1 is incomplete.

**Promises.** DEP6, DEP-5.

**How it shows.** The second historian runs, cut off, during `revoke R6`. R6, which has no path to anyone who would retire it, then logs 50 m3. All of the historian's paths return at once, so every witness is reachable.
Both stores get 25 to 50 m3 from after the revocation, and keep them. It is a race: 4 of 4 runs at speed 30, and 1 of 3 at speed 10. Speed 1 was not run.

**Cause.** Messages are deferred only after a start or a pause (`services/historian/server/revocation_survey.cpp`). After a silence of all witnesses the historian takes uploads at once, and asks again up to 2 s later.

**Script.** `tests/known_bugs/scripts/healed_historian_takes_revoked_records.py`
