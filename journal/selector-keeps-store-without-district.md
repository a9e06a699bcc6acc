# Every reader keeps the store of a historian that has lost one gateway, so that district's spill never pages (TL1)

**Status.** Fixed; see [store-choice](store-choice.md).

**Found by** a tester, at c8044460. Severity: high. Source paths are under `src/`.

**Promises.** HIS5 (readers use the best store that they can open), HIS1 (nobody has to act), PAG1, ALM1.

**How it shows.** Two historians on PostgreSQL, so each `watch` can open both stores. All clocks are right. The only fault: the first historian has no path to one gateway, R2.
R2 spills, and the second historian has the alarm and the records. 900 s later **both** `watch` processes are `running`, list the healthy R2 as `down`, and have
no `spill` in `/metrics`. The alarm shows as soon as the first historian is killed. It needs a district of at most a tenth of the sites, which in a
large city is the usual case. `scada`, `report` and `backup` use the same selector.

**Cause.** `lacks_statuses` (`operations/deployment/store_selector.cpp:43`) ignores stale statuses of up to a tenth of the sites, however old they are, and the tie
keeps store 0 (`:62`). Historians copy records, but no current statuses.

**Script.** `tests/known_bugs/scripts/selector_keeps_store_without_district.py`
