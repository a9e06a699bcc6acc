# One request by an operator crashes `watch` (TL8)

**Status.** Fixed; see [nested-given-crashed-watch](nested-given-crashed-watch.md).

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promise.** DSH8.

**How it shows.** A release whose `given` is an array of 200,000 levels (400 kB, within the limit) ends `watch` with SIGSEGV. All sessions and waiting orders end with it.

**Cause.** `operator_requests.cpp:86` converts `nlohmann::json` to `PageJson` for `measure_age_us`, which is a recursive copy.

**Script.** `tests/known_bugs/scripts/nested_given_crashes_watch.py`
