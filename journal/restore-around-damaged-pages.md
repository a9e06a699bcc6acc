# One bad page made `restore` drop the whole store

**Found by** the independent test of the operator's tools.

One zeroed sector in any checksummed table made `restore` merge nothing of the replaced store. It exited 0 with a warning, and the levels since the backup were lost for good.

**Cause.** The search for damaged rows ran before the store was accepted as a source, so its failure dropped the source. That came with the checksums. The wider mistake is older: every scan ended at its first bad page.

**Fix.** `copy_readable_rows` copies a malformed store into a sound temporary one. It [reads the pages itself](salvage-without-a-schema.md), and takes lost rows of `runs` from their index. SQLite's own recovery is not in Debian's library.

**Test.** `DamagedStore.ARestoreKeepsTheRowsOfEveryIntactPage` damages each leaf in turn. 23 of them failed before.

## What the test of that fix found

- A file without its last page, or with a zeroed header, still gave nothing. `StoreAccess::kSalvage` opens both (`StoreMove.ItReadsAStoreWithout*`).
- A restore that was killed between its renames left the old store under a name that no restore reads. It now passes through `.malformed-N` (`test_a_restore_that_is_killed_at_any_rename_loses_nothing`).
- A zeroed sector took one row's last values and its checksum, and 0 means "not computed yet". In a malformed file a lone 0 now counts as damage (`ItCopiesNoRowWhoseEndHasBeenZeroed`).
- A store of an earlier version failed in its migration, before the salvage. The order is now the reverse (`AMergeReadsItAroundADamagedPage`).
- An I/O error counted as damage. `restore` now stops, unless it has `--skip-damaged`.
