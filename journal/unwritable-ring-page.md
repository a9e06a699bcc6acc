# One page of the ring that fails writes stops the site's log, control and lockouts permanently (TC2)

**Status.** Fixed; see [unwritable-page](unwritable-page.md).

**Found by** a tester, at c8044460. Severity: high to medium. Source paths are under `src/`.

**Promises.** LOG5 ("no single bad sector or 4 KiB page stops a log"), BR3, BR4, ORD4.

**How it shows.** The page at the ring's end returns EIO for writes, but can be read, as worn flash does. The site logs nothing more and stops its heartbeat, and
**a lockout is not applied**, in 600 s and in 900 s after a restart. If the page fails reads too, the log passes over it and the lockout is applied.

**Cause.** `EventLog::skip_bad_slots` (`core/controller/event_log/event_log.cpp:185`) tests slots only by reading, and `write_buffer` (line 216) retries
the same position without limit. The spool and the superblock do handle a failed write. `journal/one-bad-page.md` rejected a second position, but no page states the limit.

**Script.** `tests/known_bugs/scripts/unwritable_page_stops_log.py` (a preloaded `pwrite`).
