# One unreadable PostgreSQL page made a move copy nothing

**Found by** a reading of the code, and then shown on a real server. With one overwritten page each in `record_rows` and `level_rows`, a move copied none of the 912 readable records and 864 readable levels.
It raised `missing_history` and retried for ever.

**Cause.** Only SQLite had a way around a damaged page. In PostgreSQL the first error closed the connection.

| option | verdict |
| --- | --- |
| `zero_damaged_pages` | It needs a superuser, and may change the old store. |
| Connect again, and go on with the next hour or site | Not built. Each of the merge's scans would need it, and it loses more than the page. |
| A temporary copy of the readable pages, under the table's name (chosen) | The merge needs no change. |

**Fix.** A move first counts the rows of the two large tables. If that fails, a function copies ranges of pages by `ctid`, and halves each range that fails. The lost records then await repair, as any damaged ones.
After an I/O error, which may pass, the move stays incomplete and is repeated.

**Test.** `PostgresMove.AnUnreadablePageCostsOnlyItsRows`, seen to fail without the fix. No test makes the server's read fail with an I/O error.

**Cost.** One more sequential read of both tables in a move, and temporary space for a damaged one.

**Left open.** An unreadable page of a small table or of an index still stops the move, with its alarm. `REINDEX` repairs the second.
