# A flipped bit in PostgreSQL's index of periods hid records from a report

**Found by** a reading of [the index](period-index-in-postgres.md), and then shown on a real server: with one bit of an entry's `time_ms` flipped, a scan returned 57 of 58 records and no error.

**Cause.** The checksums cover the rows, and the scrubber reads them by the primary key. Nothing verified `record_rows_by_period`, and PostgreSQL 15 has no page checksums by default.

| option | verdict |
| --- | --- |
| `amcheck` | It is an extension, needs a superuser, and reads the whole index. |
| Read the period by the primary key too | It doubles the work of a report. |
| Probe the primary key beside each range of keys that the scan found (chosen) | Two probes for each site and boot, in one statement. |

**Fix.** If such a probe finds a record of the period that the index does not, the scan throws, and names the `REINDEX` command. Every report and export has a scan of all kinds, so the scans of one kind need no check of their own.

**Test.** `PostgresHistory.APeriodStopsAtARecordThatAFlippedBitInItsIndexHides` flips bits in the index file. It was seen to fail without the fix.

**Left open.** Damage that hides every record of a site in the period leaves no range to probe.
