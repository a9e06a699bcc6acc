# A move from PostgreSQL never completed

**Found by** the independent test of the operator's tools.

**How it showed.** With one damaged level in the old store, every attempt failed with "a running historian repairs it", and nothing since the backup was copied. A store of an earlier
schema version failed in the same way. From either store, a new level that was dated over a day before the backup was left out.

**Cause.** Only an SQLite source had its damaged rows hidden, and was migrated for reading. The move took all older levels to be in the backup.

**Fix.** PostgreSQL gets the same temporary views, and is migrated in a transaction that is never committed. All levels are merged if the two stores have different counts of older ones.

**Test.** `StoreMove.ADamagedRowInPostgresCostsOnlyItself`, `ItCopiesALevelFromAClockThatIsDaysBehind`, and the released PostgreSQL stores in `released_test`.

**Cost.** A move scans both stores' levels, and the historian answers nothing meanwhile.
