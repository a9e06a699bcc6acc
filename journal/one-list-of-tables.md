# A restore dropped the clock steps, and restored levels never reached a peer (MT4, LS7)

**Found by** two testers. After `restore` onto an intact store, a spill of 405 s was reported as 1,005 s. An hour after a restore, the other historian had 60 of 100 old levels.

**Cause.** Restore, move, the check of an earlier backup and the copy between historians each had their own list of tables. Restore and move lacked `clock_steps` and `announced_epochs`, and the copy lacked `conflicts`.
The copy's cursors only went forward: the stored one for levels even across a restore, and that of `clock_steps` past rows of lower sites that came later.

**Fix.** `store_tables.cpp` gives each table a kind, and takes its columns and key from the schema. All five users follow it, and a table that it lacks fails the first backup in any test.
A restore or a move gives the store a new `restore_id`, on which each peer reads its levels from the start. The small tables are read again every 30 minutes.
Digests of each day's levels were rejected: two stores thin at different times, so they would differ without a fault.

A wrong guess: that a longer message keeps two releases apart. The decoder ignores trailing bytes, so an old historian would have asked for `unverified_rows` by its index and got `conflicts`. A request now names its table.

**Tests.** `Backup.P3ARestoreAndAMoveKeepClockStepsAndAnnouncedEpochs`, `PeerCopyTest.LevelsThatAPeerRegainsFromABackupAreCopied` and `PeerCopyTest.ConflictsAndLateClockStepsAreCopied` fail without the fix.

**Cost.** Schema 8. Historians of c804446 and of this release copy nothing reliably from each other until both are upgraded. After a restore, each peer reads all levels once more.
