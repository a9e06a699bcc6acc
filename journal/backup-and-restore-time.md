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
