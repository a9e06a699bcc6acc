# `stormmesh lockout URL1,URL2` never tries the second URL while the first `watch` answers (TL4)

**Status.** Fixed; see [url-list-stopped-at-a-failed-watch](url-list-stopped-at-a-failed-watch.md).

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** HIS2 (no order fails during such a failure), HIS5, ORD6 ("send it again").

**How it shows.** The first machine, with its historian and `watch`, loses the control network and still serves HTTP. Each lockout exits 1 after 30 real seconds with "no gateway confirmed
a copy ... send it again", and the PLC stays free; so does each repeat. The second URL alone is `acknowledged` at once.
By the code, a `watch` with unreadable accounts (503) or old keys (CN1) blocks the list too.

**Cause.** `select_server` (`operations/dashboard/watch_client.cpp:34,70`) chooses by `/api/clock`, which needs neither a historian nor the accounts, and a failed POST is final.

**Script.** `tests/known_bugs/scripts/url_list_never_skips_failed_watch.py`
