# Five years of history

**Problem.** With one year of 2,400 sites, a start took 51 s, `revoke` stopped commits for 94 s, one damaged record for 7 minutes, and a dry year took 7 GB.
The targets for five years are a start under 5 s, no pause over 2 s, `/api/state` within 100 ms at p99, a month's report under 10 s, and 2 GB a year.
[The manual](../docs/historian.md#figures) has the results. All were measured at a load average of 120 to 200, and only the size meets its target in every run.

## Idle readings

The first guess was that idle readings are the store: 232,000 a day in the old measurement. But only rivers log them now, and Lindmere has 14: 1,344 a day, or about 17 MB a year.
A proof of coverage by statuses would change the site, the report and the independent checker for 1.6% of the growth, and statuses have no second copy. They stay.
One storm of `cells` has 187,000 records, and 88,175 of them extend a revocation by rain. That is where to save next.

## Records

| option | verdict |
| --- | --- |
| Leave rows in order of arrival | A deployment has nearly a run for each record, so `runs` and its index about double the size, and a start reads them all. |
| Compressed blobs by site | Perhaps a quarter of the size, but plain SQL cannot decode them, and `records` is a documented view. Not built. |
| A file for each month | Every reader, backup, salvage and the views would need to span files. Not built. |
| A table of key ranges, for the start alone | A second copy of a fact, which salvage and scripts make stale. Not built. |
| Move each site's old rows into long runs of the same tables | Chosen: 37 bytes a record with everything, and 141 million records in 248,000 runs. Reading the key sets is 7% of a start. |

Packed rows have ids from 2^34 on. Appended among the new rows, they would have left half-empty pages once those had moved. Negative ids take 9 bytes and not 5.
A summary that fails its checksum counts as absent, so damage can cost time but hide no record.

## Levels

122 storms a year give about 130 million levels, or over 3.5 GB. These sizes are estimates from 28 bytes a row:

| option | steady size | growth a year |
| --- | ---: | ---: |
| hourly peaks for good, after 90 days | 0.9 GB | 0.6 GB |
| 62 days whole, hourly to 400 days, then daily | 1.2 GB | 0.03 GB |
| 45 days whole, hourly to 180 days, then daily (chosen; measured 0.7 GB) | 0.7 GB | 0.03 GB |

Only the last keeps the first year under 2 GB. Means would be new values that no site reported, and thinning them twice would not be idempotent, which `restore` needs.
Age counts days that have levels, since a clock set years forward would otherwise destroy everything at once.

## Start and repair

| change | before | after |
| --- | --- | --- |
| `quick_check` of a large file only on its small tables | a lockout waited 13.5 s during `revoke` on 2.9 GB | 0.5 s |
| rebuild the index only if the site's runs differ from it, and repair a window of keys | 19 s without a commit on 21 days | 3.4 s, with 4.8 million runs that were not packed yet |

A background `quick_check` was rejected: it still reads everything at each start, and holds a snapshot while the log grows.
The first comparison of table and index failed the test that flips bits in the index, since reading a damaged index throws. That now counts as a difference.
A window that shows no damage widens to the whole log, because a damaged key can put the report anywhere.

What is left of a start is mostly not records: 42% loads 182,600 orders, 13% verifies the small tables with them, and 15% parses the configuration.

## The dashboard

Each read ran the query for current orders twice, with about five scans each: 0.49 s for 182,500 orders, for which every viewer waited. One pass replaces them.
Indexes on `orders` were rejected, since each is one more structure whose damage blocks a deletion. Serving an expired state during the next read would make every answer a second older,
so the next read starts early instead. One viewer then had a median of 2 ms. With 50 the median is 56 to 83 ms, and two of three runs had a stall of up to 3 s that is not explained.

## Wrong turns in the benchmark

- Writing five years takes 55 minutes, a third of it in SQLite's search by row id.
- `rehearse` filled 4 GB in two minutes: it raised each PLC's boot count to a clock epoch of 157 million by increments. That is now one step.

## A second pass

Three targets were missed: 2.4 s without a commit in `revoke`, a p99 of up to 2.9 s, and a report of 10.2 s. The guess was that the machine's load explained all three. It explained much of the report, and not the other two.

| cause | change | gain |
| --- | --- | --- |
| Closing the store waited up to 10 s for any open query, to truncate the log | A reopening does not wait | The old programs paused for 8.25 s in `revoke` beside `watch`, at a load of 250. This is the likely cause; it was not traced in that run |
| Orders were verified twice and sorted in SQL, and a look-up was prepared for each site | Once, in C++, and cached | A start and 5 s of running on 2.7 years: 1.69 to 1.28 s of CPU time |
| Loading the orders is a third of an opening | A second connection loads them meanwhile | Start: 1.5 to 2.1 s before at a load of 47, 1.3 to 1.8 s after at 51 to 70. It costs 0.3 s of CPU time, since that thread verifies them again |
| Viewers waited when a read outlasted its snapshot, after anyone's order, and for each check of the directory, on two threads | The old snapshot serves during a slow read; an order expires it only for its own login; the check has a thread; 16 threads | p99 of 271 ms before at a load of 231; 15 ms at 154 and 38 ms at 390 after. Not measured one by one |
| A report searched twice for the rain, and parsed the historian's file four times | Once each | 4.7 to 3.8 s of CPU time on 2.7 years. Finding silent gauges has since added 0.6 s |
| Half of a report is one scan | That scan and the sites' files have threads | Alternating at loads of 22 to 42, with the row above: 7.0, 9.1 and 8.3 s before; 5.2, 6.5 and 5.5 s after. The report's counts of records may be one commit newer than its spills |

Retiring a site without reopening the store was rejected: it is a second path that no fault search covers, and `apply` and repairs would still reopen.
Loading only the current orders was rejected too, since an old order's copy from a gateway would then pass for a new one. So an opening still grows with the number of orders.

At loads over 150, plain commits were up to 2.2 s apart, before and after, while the historian used 1 s of CPU time in a minute. That is the shared disk or the scheduler, and was not traced.
One run's figure for a repair was void: the benchmark wrote its report of damage just before the commit that deletes such reports. It now waits for two commits first.

## A third pass (OR14, DB5)

The store had a year of records and five years of orders, 182,500. Three cores of a machine at load averages of 80 to 150 ran it, without controllers.

**An opening.** The thread that loads the orders had 63% of the CPU time, and so set the pause. A third of that verified rows which the main thread verifies too, and much of the rest missed the CPU's cache:
rows come by id, and each went into the maps of another of a thousand actuators. It now verifies nothing, and its result is dropped if the main thread has repaired a row. It builds one actuator's maps at a time.
Alternating, a start took 2.35, 2.11 and 2.25 s before, and 1.59, 1.57 and 1.50 s after; the CPU time fell from 2.9 to 2.2 s. The two changes were not timed singly, nor was `revoke` itself.
An opening still grows with the orders. Handing them from one opening to the next was rejected: the old boot's objects hold state that a load resets, and a repair must read them again anyway.

**Permits.** Each site's newest `permit` record takes 0.02 s for all 780 sites, if it is recent. For sites that have none, which a search for an absent kind stood in for, it took 2.4 to 2.9 s with four and a half years of records:
each reads its unpacked rows from random pages, through a cache of 4 MB. That matches the stalls of up to 3 s in length, but those runs cannot be repeated to prove it. With the cache of a period's scan it takes 0.9 s.
`SqliteHistory.TheSearchForEachSitesPermitReadsEachPageOnce` read 2.0 GB of a 12 MB file without that.

**Viewers.** With 50 for a minute, the median was 1 ms, the p99 6 ms and the worst 12 ms, and commits were at most 1.02 s apart. So neither a stall nor the 2.2 s between commits showed, in one run.
Each read still spends 0.1 s on one pass over all orders, for their counts by state and the lockouts without a release.
