# A read error of 3 minutes at a boot turns intact, synced records into a permanent gap (TC11)

**Status.** Fixed; see [records-hidden-by-a-boot](records-hidden-by-a-boot.md).

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** BR4 (P2), DUR2, LOG8. LH8 admits giving a record up only after an hour, so that a passing fault loses nothing.

**How it shows.** A site in mode `shadow` restarts while the ring's last page is unreadable for 180 s. Its unsent records (an alarm and the shutdown) are
**still missing 90 minutes later, although they are intact in the ring**, and the historian shows a gap `lost`. By the code this applies to each site
without a control block, such as a metered outfall, and to up to a page of 128 records if its spool was full.

**Cause.** After 6 scans (`core/controller/disk_reads.h:13`) the boot skips the page. With no synced key from a PLC, its boot record names the last readable or acknowledged key
(`core/controller/event_log/event_log.cpp:136`). The historian takes that as an absence (`services/historian/ingest/site_log.cpp:180`) and never asks again, and the site's cursor has passed the slots.

**Script.** `tests/known_bugs/scripts/read_error_at_boot_loses_records.py` (a preloaded `pread`).
