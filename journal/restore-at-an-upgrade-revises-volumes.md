# `restore` over a store from before schema 8 revises booked volumes (VS4)

**Status.** Open.

**Found by** a tester of the fix in [frozen-volumes-in-every-store](frozen-volumes-in-every-store.md). It is no regression: the fix of MT1 is incomplete.

**Promises.** BAK3, MET9.

**How it shows.** 839d36b books 1,500 m3 after the daily backup. With the new programs, `restore` of that backup merges the intact store, and the return goes from 1,512 m3 to 12 m3 plus 1,500 m3 suspect.
If the new historian has opened the store first, the volume stays.

**Cause.** The replaced store has no rows in `frozen_volumes` yet, since only a running historian lists them, and `RecordMerger::merge_site` passes records without volumes (`restore.cpp`). `store_move.cpp` has the same shape, and was not run.

**Script.** `tests/known_bugs/scripts/restore_at_upgrade_revises_old_volumes.py`
