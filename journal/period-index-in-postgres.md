# On PostgreSQL, the report of a period read the whole store (LM5)

**Found by** a tester, with `limits/postgres_report_reads_whole_store.py`. With 70 million records, the report of a day or of a month read 74 to 75 million rows, in 114 to 118 s.

**Cause.** The only index on `time_ms` was a block range index. That needs a bitmap scan, which every session disables.

**Limit.** A month has 1.15 million of these records. A sequential scan reads 0.6 million rows a second here, so the rows of the month alone take about 2 s.

| option | verdict |
| --- | --- |
| allow the bitmap scan | Not built. It needs rows in order of time, and `restore` and a peer's copy insert them by site: a range of 128 pages then spans 200 days of one site |
| B-tree on `time_ms` | Not built. Cheapest for commits, but each outfall's scan would read the period of all sites |
| binary search by key within each boot | Not built. It needs no index, but dates need not rise with keys |
| B-tree on site and time | 7.8 to 9.9 s for a month. Scans for one kind still fetched all kinds: 0.9 s for the rain, and 1.7 s for gauges that had never logged |
| B-tree on site, kind and time (chosen) | The same 31 bytes a record, since the kind fits in the padding. A scan of all kinds costs 64 probes for each site |

**Fix.** `record_rows_by_period` replaces the block range index, and a scan of a period is a lateral join over the sites. Two readers also read less:

- An outfall's scan asks for its readings and shutdowns, not for all kinds. For an outfall that has never logged, it widens to the whole history, which took 2.0 s.
- Records without a checksum are counted in the first scan. A second scan for them took as long as the first.

**Test.** `PostgresHistory.APeriodReadsOnlyItsRowsInAnyOrderOfInsertion` counts the rows that the server fetches, with and without statistics.

**Cost.** The first start builds the index, which took 58 s for 70 million records. The historian takes no order meanwhile.
