# Saying what cannot be verified

Two expected failures demanded what no program can give: finding records that an old disk image hides, and finding damage in a row that has no checksum. Both
answers were also wrong, since such an epoch looked complete, and the scrubber gave such a row a checksum like any other.

## The end of an epoch

A controller logs `shutdown` when it is stopped, restarted or reconfigured. `stormmesh restart` replaces the process from inside the management handler, and so needed a hook of its own.

| where to show the other ends | verdict |
| --- | --- |
| a gap record after each crash | A gap makes spills lower bounds and fails the audit, and nearly every crash loses nothing. Real gaps would drown. |
| the next boot record's `reason` | The site knows only its disk, which is what is in doubt. The historian may also hold later records of that epoch. |
| **the view `epoch_ends`** | Chosen. It is derived, so late copies, merges and old stores need nothing. |

In SQLite it reads `runs` and not the view `records`. SQLite refuses any ALTER TABLE while a view selects from a missing one, and the independent check replaces `records` by a table.
The same rule made the migration to version 7 fail on a store with a view of the operator's own, so migrations now run with `writable_schema`.

## Rows without a checksum

| option | verdict |
| --- | --- |
| never compute one | The least code, but later damage to those rows would go unnoticed too. |
| a flag in the checksum | PostgreSQL's column has no spare bit, and widening it rewrites years of levels. |
| a span of time for each site | One damaged or edited row would mark all between, or all of the future. |
| **a table of keys** | Chosen. It is exact, and only as large as the old history. |

The mark is written in the transaction that adds the checksum. Rows that release 839d36b has already scrubbed are lost to this: nothing recorded them.

**Tests.** `LogLimits`, `test_p2_only_an_orderly_stop_makes_the_end_of_an_epoch_clean` and `Backup.ARowThatHadNoChecksumStaysUnverifiedInEveryCopy`.
