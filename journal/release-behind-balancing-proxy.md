# Behind a balancing proxy, every release by name is refused (TL7)

**Status.** Fixed; see [proxy-refused-releases](proxy-refused-releases.md).

**Found by** a tester, at c8044460. Severity: medium to low. Source paths are under `src/`.

**Promises.** ORD7, HIS1; docs/several-historians.md ("run `watch` on each, behind one DNS name or proxy").

**How it shows.** No fault. nginx has both `watch` processes in an `upstream`, with its default round robin. Lockouts work. `stormmesh release URL G_R2` exits 2 three times of three with "this request does not show how long it has waited".
`--order ID` is a workaround.

**Cause.** The client reads `/api/clock` and posts on two connections (`watch_client.cpp:70,84`), and a `clock_id` is valid in only one process (`request_clock.cpp:32`). The client does not retry.

**Script.** `tests/known_bugs/scripts/proxy_refuses_release_by_name.py`
