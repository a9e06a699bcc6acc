# Two historians gave different returns for one period (MT1)

**Found by** a tester. 839d36b had booked 1,500 m3 in a controller's outage as measured. After the upgrade the migrated store returned 1,512 m3, and a second historian 12 m3 with 1,500 m3 suspect.

**Cause.** Only a store that was migrated in place kept the old volumes. Records pass to other stores without volumes, and today's rules derived them there.

| option | verdict |
| --- | --- |
| derive them again everywhere | equal, but changes returns that have been filed |
| classify old records by the old rules | keeps a second classifier for each release, and a record does not name its release |
| send each record's volume with it | a ring or a replica can deliver the record first |
| list the exceptions in a table that is copied (chosen) | few rows, and the order of arrival does not matter |

**Fix.** After the migration to schema 8, a store with frozen ledgers replays one such site in each commit, and writes to `frozen_volumes` each booked volume that differs from the derived one.
Backups, restores, moves and peers take that table from the list of tables. A store replays a meter when a listed record has another volume, so a second historian of release c804446 is corrected too.

**Tests.** The two of `FrozenVolumeTest`, on both stores: a new store and a refill of the first, and a store that has the records before the rows.

**Cost.** Two tables in schema 8, one replay of each such site's whole log, and one look-up for each row at each opening. Neither was timed on a large store.
If the migrated store and all its backups were lost before this release, the old volumes are gone.
