# Finding and repairing damaged records

## Problem

One flipped bit in a stored record went unnoticed in both stores. SQLite has no checksums, and Debian's PostgreSQL has none by default.
Worse, when the site sent the true record again, the good copy was filed as a conflict and the bad one stayed in the view.

## What to check

| option | verdict |
| --- | --- |
| Page checksums: SQLite's `cksumvfs`, `initdb --data-checksums` | The first is not in Debian's library and the second is not ours to set. Either fails a whole page, and names no record to fetch. |
| A checksum for each run of rows | Cheaper on paper, but a deployment commits each second, so most runs have one or two rows. PostgreSQL has no runs. |
| A sum modulo a prime that SQL can compute, so that the view verifies too | SQLite's SQL cannot read the bits of a float. |
| CRC-32C in each row, over the key and all columns | Chosen. |

The CRC is over the columns as 64-bit integers and a double, not over the decoded record, whose casts
to 8, 16 and 32 bits would hide a flip in the upper bits of a `BIGINT` that the view shows.

A CRC could also correct one bit, as in the sites' rings. It does not here: SQLite stores a float 1.0 as the integer 1, so one flipped
bit on disk is several in the value. One mechanism, fetching a copy, covers every case.

Old rows get no checksum in the migration. An `UPDATE` of 71 million rows would outlast the 30 s timeout many times over, with the
historian down. The column is NULL, which reads as "unverified", and the scrubber fills it in its first pass.

Cost, on 10 million records: 28.2 to 33.2 bytes each in SQLite. The process's user time was 15.3 to 16.4 s before and 14.7 to 18.4 s after,
in three alternate runs on a machine with a load of 55, so within the noise.

## Who finds it

Readers are other processes with read-only connections, so they can only refuse. Most records are never read again by the historian, and a
replica's copy expires. So the historian reads 1,024 rows at each commit, by site and key. That is the path that readers use, and it also
finds rows that are missing, by comparing with the key sets in memory. Reading in physical order would be cheaper, and would see neither.

The dashboard's list of recent events skips a damaged row. Failing there would blank the control room for one bit.

## Repair

Repairing in place meant following the change through the key sets, the site's last key, the totals, the caches and the replicas' sessions,
in the middle of a transaction. Instead the historian writes an alarm row through a second connection and fails. The next boot removes the
rows before it reads any. From there on it is a historian with a slightly older disk, which is a tested fault: a gap stands for the record, and
the replicas refill it.

- In PostgreSQL the standby must be read **before** the `DELETE`. The first change to a page after a checkpoint ships the whole page, flipped
  bit included.
- In SQLite the repair deletes no row, and only rewrites the site's `runs`. If the flipped bit is in a run's length, the rows that fail
  belong to another site and are good.
- A changed key makes up a key that never existed, and the alarm then waited for it for ever. Only ranges that start an epoch or follow a
  stored record count now.
- Wrong guess: that the replicas and the backup were enough. The first test with real programs damaged a record 50 s old. No replica had it, and
  the ring that did was never asked, because receipts name only the last key. For 30 minutes after a repair they now name the key before
  a recent hole.

The other tables are in [row-checksums.md](row-checksums.md).
