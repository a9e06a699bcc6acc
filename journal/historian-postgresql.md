# One historian on two stores

## Problem

A ring holds a week, so years of history need a second copy elsewhere. The targets were 50,000 records a second on PostgreSQL,
a dashboard that answers in 1 s after five years of 100 sites, and nothing acknowledged lost in a failover. The SQLite code also
kept every run of records in memory, and sorted a whole scan there.

## Options

Decided by argument; only the chosen ones were built.

| question | options | choice |
| --- | --- | --- |
| The interface | A method for each operation, written twice; SQL that both accept | Shared SQL for everything but the records, whose layouts differ. |
| Records in PostgreSQL | SQLite's rows in order of arrival with a table of runs; a keyed row for each record | Keyed rows with a second index by kind. They take 230 bytes against 28, but the newest records of any kind are one probe away. |
| Small writes | A round trip each; libpq's pipeline | The pipeline. A commit can update thousands of totalisers, and a network's round trip would multiply that. |
| Names and authors | `text`; `bytea` | `bytea`. One byte that is not UTF-8 in a site's log would fail the same commit for ever. |
| libpq | Link it; load it at first use | Load it, so that a cluster's machines still need only libc. |

## The standby

If a wait for the standby is cancelled, PostgreSQL reports success with a warning. So the historian never cancels: it closes the
connection after 30 s, and it takes any warning for a failure.

That leaves a second trap. The row is visible on the primary, so the next boot would take its copy for a duplicate and
acknowledge it with no write. Every boot therefore commits a write first, which waits for all earlier WAL. One test cancels both
waits.

## Measurements

Alternating, on an otherwise idle 32-core AMD EPYC; median and range of three.

| case | released code | this change, with log authentication and replicas |
| --- | ---: | ---: |
| SQLite, 10 million records in 100 commits, s | 4.61 (4.39-4.87) | 5.46 (5.36-7.19) |
| SQLite, 430,000 in 284 commits, s | 0.51 (0.51-0.71) | 0.89 (0.66-1.06) |
| PostgreSQL, 3 million in 60 commits, records a second | | 135,000 (129,000-139,000) |
| PostgreSQL, 205,000 in 200 commits, records a second | | 59,600 (49,900-66,800) |

SQLite became slower. The shares of the interface, the items' tags and the replicas were not measured apart, and neither was the
pipeline's gain. The small PostgreSQL case includes creating the schema for 2,400 sites.

With 71 million records, the dashboard's worst answer took 0.43 s and the historian started in 0.26 s. The start needs each site's
stored key ranges. A range ends with its epoch or at a gap record, so a recursive query finds each in three probes.

SQLite's index of runs in memory is gone. A simulation still puts off the index on disk, which the first measurements priced at
0.23 s a run. It searches back from the newest run, and builds the index once such searches add up to 16 scans of the table.

## What was wrong

The read-ahead on PostgreSQL stopped at the next gap record, on the belief that every hole has one. While late copies are stored,
the site's gaps are deleted, so it ran across a hole. The test that feeds the same random items to both stores found it at once.
