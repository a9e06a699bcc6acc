# The time of `backup` and `restore` (LH12)

**Problem.** A tester measured about 1,000 s for a year's store, and extrapolated 3,900 s for a restore over one. That was before records were packed and levels thinned.
Each command still read its files many times, on one thread:

| command | passes before | passes now |
| --- | --- | --- |
| `backup` | integrity check of the store, copy, integrity check of the copy, levels, records | copy; then integrity check, levels and records at once |
| over an earlier backup, also | its levels twice, with a query for each | its levels once, beside the copy |
| `restore` | integrity check twice, levels, records, copy | integrity check, levels and records at once; copy |
| over a store, also | quick check, integrity check, levels three times with an insertion for each, records twice with a look-up for each, every order written again | integrity check; then levels and records at once |

**Design.** `scan_store` verifies each row, and meanwhile digests each hour of levels and each block of 256 keys into 64 bits. A merge, and the check before a backup is replaced, read again only what differs.
A site with a damaged record, and all levels if one is damaged, are merged whole as before. A move to another store uses the same digests, in place of a rule that compared counts of levels.
The store's own integrity check runs only if its copy fails: `VACUUM INTO` copies each index as it is, so the copy shows the same damage.

**Limit.** A year of `long_history.py` is 1.3 GB, with 15 million records and 24 million levels. This disk reads 1.3 GB/s, and writes and syncs the 1.2 GB of a backup in 3.7 s. The checksums of 40 million rows take 0.45 s, beside that.
So one file read and one written take 4.7 s, and 5.6 s with a second file to read.

**Measured**, alternately, on three cores of a machine at load averages of 60 to 170. The old programs ran twice, and the first of those runs shared the cores with tests. Seconds of CPU time are in brackets.

| command | limit | before | after |
| --- | ---: | --- | --- |
| `backup` | 4.7 s | 59, 52 (51) | 24, 20, 26 (32 to 41) |
| over an earlier backup | 5.6 s | 206, 105 (88 to 102) | 25, 25, 22 (40 to 52) |
| `restore` to an empty disk | 4.7 s | 63, 43 (39 to 42) | 22, 20, 21 (35 to 41) |
| over a store | 5.6 s | 201, 217 (192 to 212) | 40, 41, 34 (57 to 68) |

The changes were not timed singly. A restore over a pilot's store takes 0.2 s before and after.
A restore into PostgreSQL sent a statement for each level. With 64 rows in each, a million levels take 14 s instead of 22, in one run each. With 15 million records too it takes 154 s.

**What stands in the way.** This is four to seven times the limit. SQLite's own `VACUUM INTO` takes 5.9 s and its `integrity_check` 8.4 s, each on one thread, and a backup needs one after the other.
The profile is flat, and about three quarters of it is SQLite's virtual machine and accessors. Checksums are 3%.

| option | verdict |
| --- | --- |
| `integrity_check` of each table on its own thread | no longer finds a page that two trees share, or that none has |
| copy pages in place of `VACUUM INTO` | would save about 4 s, but copies free pages and a damaged free list |
| parse and check the pages without SQLite | the only way to the limit, but a second reader of the format would then vouch for the backup |

**Cost.** Up to five threads, four of them with a page cache of up to 96 MB. A move reads its target once too.

**Tests.** The suites `Backup`, `StoreMove`, `StoreDamage` and the salvage tests pass unchanged. No test counts the passes.

**A regression, found by a tester.** The earlier file is now scanned beside the snapshot. A slow `backup` compared with that scan, and so replaced a newer file that a second `backup` had written meanwhile: 46 of 52 records were left. It now scans again if the file's time has changed (`ConcurrentBackup.ASlowOneDoesNotReplaceAFileWithMoreHistory`).
