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

**Fix.** `record_rows_by_period` replaces the block range index, and a scan of a period is a lateral join over the sites. The report also does less:

- The scan of an outfall that has never logged widens to the whole history, which took 2.0 s. It now asks only for readings and shutdowns.
- Records without a checksum are counted in the first scan. A second scan for them took as long as the first.
- The key sets, which take 0.8 s for each year of 2,400 sites, are read beside the scan of the period and not before it.

**Measured**, on three cores of a machine at load averages of 60 to 150. The old programs ran once.

| store | before | after |
| --- | --- | --- |
| 70 million records in order of time, a month | 114 s | 5.5, 6.0 and 5.6 s |
| the same, a day | 118 s | 0.7 s |
| the same, `export` of a day before and of a month after | 114 s | 5.2 s |
| the same rows in order of site, as after a restore, a month | not run | 3.2, 2.9 and 4.2 s |
| a year of Lindmere that `restore` wrote, 15 million records, a month | not run | 7.4 and 6.7 s |

The three CSV files of the last equal those that the old and the new programs write from the same history in SQLite.

**A regression.** A tester found that the first version silently left out a record whose kind or site was damaged beyond its range, once the index had been built after the damage.
A scan of all kinds now also probes the four ranges outside the valid ones, in 0.4 ms. That version also read each outfall by kind, which would have hidden a reading with a damaged kind just outside the period.

**Tests.** `PostgresHistory.APeriodStopsAtARowWhoseKindOrSiteIsOutOfRange` covers that. `PostgresHistory.APeriodReadsOnlyItsRowsInAnyOrderOfInsertion` counts the rows that the server fetches, with and without statistics.

**Cost.** The first start builds the index, which took 58 s for 70 million records. The historian takes no order meanwhile.
The index adds 31 bytes to a record. In three alternating runs of `historian_benchmark postgresql 500000 50000`, ingest fell from 68, 74 and 77 thousand records a second to 58, 74 and 59.
