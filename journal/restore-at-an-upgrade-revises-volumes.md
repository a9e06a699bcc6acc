# `restore` over a store from before schema 8 revises booked volumes (VS4)

**Found by** a tester of the fix in [frozen-volumes-in-every-store](frozen-volumes-in-every-store.md). It is no regression: the fix of MT1 is incomplete.

**Promises.** BAK3, MET9.

**How it shows.** 839d36b books 1,500 m3 after the daily backup. With the new programs, `restore` of that backup merges the intact store, and the return goes from 1,512 m3 to 12 m3 plus 1,500 m3 suspect.
If the new historian has opened the store first, the volume stays.

**Cause.** The replaced store has no rows in `frozen_volumes` yet, since only a running historian lists them, and `RecordMerger::merge_site` passes records without volumes (`restore.cpp`). A move to another store lost the volume in the same way.

| option | verdict |
| --- | --- |
| list each volume of the replaced store that differs from the merged store's | wrong if the backup fills a gap of the replaced store: the volume after the gap holds that water too |
| run a historian's commits on the replaced store first | a merge must not write to it |
| replay the replaced store's meters in memory, and list the exceptions in the new store (chosen) | the same replay and the same rows as its own historian would have produced |

**Fix.** `merge_unlisted_volumes` does that for the sites in the source's `unlisted_frozen_sites`, in a restore and in a move. It costs one read of those sites' logs for each of their meters.
A site with a damaged record, or a store with a damaged total, gets today's volumes, since the booked ones no longer add up to an intact total.

**A regression.** A tester found that one damaged record then stopped a move from PostgreSQL for good: the exception passed through a scan, which closed the connection.
A scan now closes only its cursor when its caller throws. `StoreMove.ADamagedRecordOfASiteWithUnlistedVolumesCostsOnlyItself` covers that.

**Test.** `Backup.P3AVolumeThatAnEarlierReleaseBookedAfterItSurvivesARestoreAndAMove`, on both stores. With the programs of 839d36b, the tester's script now has 1,512 m3 before and after.
