# A move gave up the old store after one attempt

**Found by** the independent test of the operator's tools.

The historian started 3 s before the old PostgreSQL server, and the levels since the backup were never copied.

**Cause.** Any error of the source ended the carry-over, and `.last-store` was overwritten.

**Fix.** The historian keeps a durable list of the stores that it has not copied, and tries again at doubling intervals. It copies an SQLite store around damaged rows and pages.

**Cost.** Each attempt reopens the store, and can wait for a connection's timeout.

**Test.** `AMoveCopiesTheHistoryOfAnOldStoreThatReturnsAfterASecondMove`.
