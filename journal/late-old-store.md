# A move gave up the old store after one attempt

**Found by** the independent test of the operator's tools.

The historian started 3 s before the old PostgreSQL server, and the levels since the backup were never copied.

**Cause.** Any error of the source ended the carry-over, and `.last-store` was overwritten.

**Fix.** The historian keeps a durable list of the stores that it has not copied, and tries again at doubling intervals. It copies an SQLite store around damaged rows and pages.

**Cost.** The attempt at a start can wait for a connection's timeout.

**Test.** `AMoveCopiesTheHistoryOfAnOldStoreThatReturnsAfterASecondMove`.

## What the test of that fix found

A move had its own, weaker merge. It copied no records, so 19 acknowledged ones became a gap after the only gateway had lost its disk. It ignored a store that had been set aside.
A damaged catalogue ended the historian at every start, and 2 s of EIO counted as damage; the first fix had caused these two.
`carry_over_history` now shares `open_merge_source` and `RecordMerger` with `restore`, and tries again after an I/O error. A move therefore reads every record once before the historian answers.
The tests are `StoreMove.*`. Only the finder's script covers the EIO.
Retries of a silent server delayed a lockout from 19 s to 41 s, so a thread now waits for the connection.
