# Backup, restore and failover

## Problems

1. A backup copied over a store with its old `-wal` was quarantined, and the historian started empty.
2. `sqlite3 .restore` under a running historian went unnoticed. It keeps the inode, so `SQLITE_FCNTL_HAS_MOVED` is silent, and the historian went
   on from its memory: the page showed a released lockout and not the real one.
3. After the documented failover, commits had no standby and nobody was told. If the standby had been copied after `synchronous_standby_names`
   was set, as every rebuilt one is, it inherited the setting and no commit completed.

## The backup's format

`pg_dump` for one store and `VACUUM INTO` for the other would need two verifiers, two restores, and a client of the server's version. A backup is
instead an SQLite store for both. So one reader verifies it, the repair reads it like a standby, and a history can move between stores. The
tables are copied by SQLite's own description of them, so a new table needs no code.

A daily job that overwrites one file destroys the history on the night after a disk loss. So a backup replaces only a file whose keys and
earliest level it has too.

## Restore: replace or merge

A service manager restarts the historian on the empty disk long before an operator restores, so the store to be replaced usually has news.

| option | verdict |
| --- | --- |
| Replace | Loses the levels and alarm actions since the backup, and records too if the window has moved on. |
| Insert the backup's rows into the present store, table by table | Mixes two times in tables that hold state. A stale order row could bring back a released lockout. |
| Take the backup whole, and feed it the present store's records as a refill | Chosen. The result is an old disk that has caught up, and orders, gaps and volumes follow by the usual path. |

10 million records in 2.5 million runs, 387 MB of SQLite, one run at a load of 55: backup 16 s, restore over the same store 24 s, 32 MB of memory.

## A store that is replaced under the historian

`PRAGMA data_version` changes with every acknowledgement from the dashboard too, and PostgreSQL has nothing like it. So each transaction of the
historian increments a counter in the store, and fails unless it finds the value that it left. This costs one statement a commit.

A `cp` over the file defeats that counter, whose page is in the `-wal`. But byte 18 of the header is 2 for as long as a file has a log of its own,
and 1 in a backup. A `-wal` beside a file with 1 is another file's. The byte is read through SQLite's descriptor, since closing any other drops the
process's locks. The connection then closes without its checkpoint, which would have written the old log into the backup. The quarantine of a
malformed file now does the same. A copy from `sqlite3 .backup` keeps the 2; see [foreign-wal.md](foreign-wal.md).

## Failover

| option | verdict |
| --- | --- |
| Document an `ALTER SYSTEM RESET` after promotion | One more step at 3 a.m., and until it is taken no lockout can be given. |
| Commit locally whenever no standby is connected | A primary that is cut off would go on acknowledging while its standby is promoted. |
| Commit locally only on a timeline that has never had a standby | Chosen. A promotion is the operator's decision to run on one server. |

The timeline is the start of `pg_walfile_name`, and a standby's connection shows in `pg_stat_replication`. Neither needs a privilege.
`pg_basebackup` shows there too, and counting it would stop all commits while the new standby is copied.

## Levels

`status_history` holds encoded blocks that SQL cannot read, for two days. Levels are plain rows of 21 bytes in SQLite. Their key was first
(site, time), which would dirty a 16 KiB page for every site in each commit of a storm. It is (time, site) now, so a query for one site scans the table
in SQLite. PostgreSQL has an index for it.

## A test that failed on a loaded machine

The failover test once found a row with no volume in `spills.csv`. The report took a last reading at time 0 of its period for no reading. A
rehearsal's clock starts at the whole second before `commission`, so a site that starts within 100 ms of that second reads its meter at 0. The
failed run's log has the step before `commission` at 11 ms past a second. The store of that run was not kept, so this is the likely cause, and a test now
forces it.
