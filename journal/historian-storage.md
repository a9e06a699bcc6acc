# How the historian stores records

## Problem

The target is 10 million records at 200,000 a second, durably, in a file that plain SQLite can query. The simulator is the
harder case: about 290 small commits, each with a few records from most active sites, inside a run of a few seconds.

## Options

| option | verdict |
| --- | --- |
| One table keyed by site, epoch and sequence | Each commit dirties a leaf page for each site: 2,400 pages of 4 KiB, 290 times, is 2.8 GB for 12 MB of data. Not built. |
| Blobs of encoded records | Fastest, but plain SQL cannot decode them. Not built. |
| Rows in order of arrival, and a keyed table of runs of consecutive keys | The first version. |
| The same with the runs appended too, indexed in memory, and indexed on disk when the database closes | Chosen. |

## Measurements

`historian_benchmark` on an otherwise idle 32-core AMD EPYC, alternating, median and range of three:

| version | 425,000 records in 284 commits, s | 10 million in 100 commits, records a second |
| --- | ---: | ---: |
| first | 1.34 (1.04-1.39) | 0.97 M (0.91-0.98) |
| chosen, with all four changes below | 0.63 (0.50-0.71) | 2.24 M (2.16-2.33) |

Each change taken out by itself, median and range of six:

| version | 425,000 in 284 commits, s | 2 million in 20 commits, s |
| --- | ---: | ---: |
| chosen | 0.59 (0.52-0.62) | 1.00 (0.96-1.15) |
| one row a statement, not 32 | 0.69 (0.66-0.90) | 1.77 (1.58-1.96) |
| the key index kept on disk throughout | 0.82 (0.68-1.00) | 1.08 (0.94-1.19) |
| 4 KiB pages, not 16 KiB | 0.61 (0.53-0.67) | 1.14 (1.00-1.26) |
| a status row for each site, not blocks of 128 | 0.64 (0.53-0.67) | 0.98 (0.93-1.39) |

The index matters for small commits and the row count for large ones. The page size and the status blocks are inside the
noise. The guess for the status blocks was 0.25 s, and was wrong.

## Roofline

The disk takes 280 MB and a sync in 0.26-0.39 s. WAL mode writes each page twice, so it allows about 15 million records a
second. We reach 2, and are bound by one core: about 480 ns a record, most of it in SQLite. More would need blobs or
several databases, and both give up the plain `records` view. At ten times the target, it stops here.

## Wrong turns

- The view first joined from `runs`, so a query for one site's name scanned every run. `EXPLAIN QUERY PLAN` showed it. It
  now joins from `sites`.
- SQLite stores NaN as NULL and may drop the sign of a zero, so a faithful copy could have counted as a conflict. Values
  are normalised on arrival.
- The first fuzzer made a database for each input and ran 15 inputs a second. With one database and a transaction that
  is rolled back, it runs 1,000.
