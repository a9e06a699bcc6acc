# An override whose request timed out replaces a later, acknowledged override (TL3)

**Status.** Fixed; see [override-queued-in-watch](override-queued-in-watch.md).

**Found by** a tester, at c8044460. Severity: medium to high. Source paths are under `src/`.

**Promises.** ORD10, ORD7 (a release ends what its author held), ORD19.

**How it shows.** The first `watch` is paused. An override (0.1 for a day) gets no answer in the page's 30 s, and its client closes the connection. Through the second `watch` the operator
releases the gate and overrides it to 0.9 for 2 h; both are `acknowledged`. 300 s later the first `watch` resumes and executes the request from its socket: the later override
ends as `replaced`, and the gate goes to 0.1 for a full day. The request carried `given`, as the command line's does, which proves its age. A delay in a proxy should do the same.
Releases have this protection since `queued_post_release`, and so do overrides between `watch` and the historian (`is_request_overtaken`).

**Cause.** `operations/dashboard/operator_requests.cpp:82-88` reads `given` only for a release, so an override has the age 0. The page sends no `given`
(`web/src/watch/order_form.ts`), and `http_server.cpp` dispatches a request whose peer has closed. By the code, a delayed shelving undoes a later unshelving too.

**Script.** `tests/known_bugs/scripts/queued_override_replaces_later_one.py`
