# A slow PostgreSQL server was taken for a frozen one (LS1, LS2)

**Found by** a tester. The migration to schema 7 of a large store was abandoned after 30 s and repeated without end, and `restore` failed at `DELETE FROM record_rows`.

**Cause.** `Session` closed the connection after 30 s without a byte from the server, whatever the server was doing. Any statement whose time grows with the store meets that limit at some size:
the index of the migration, the two deletions of a restore, `read_key_sets` at each start, one `FETCH` of a report.

| option | verdict |
| --- | --- |
| a longer timeout | moves the limit, and delays every failover |
| split each large statement, and build the index in the background | mends the known statements only; two had already been rewritten as scans for this reason |
| no timeout during maintenance | a restore hangs for ever on a paused machine |
| at each timeout, ask a second connection whether the statement is still running (chosen) | one place, for every statement |

The second connection finds the process in `pg_stat_activity` by its id and start time. It is working if it is `active` and does not wait for its client.
A commit that waits for a connected standby may take as long as its transaction did, so a restore's commit passes and an ordinary one still fails after 30 s.
The server now ends a statement whose client has gone (`client_connection_check_interval`), since an abandoned migration held the historian's lock.

**Tests.** `Postgres.AStatementMayTakeLongerThanTheReplyTimeout` fails without the fix. `Failover.ACommitThatWaitsForADeadStandbyTimesOut` and `Postgres.ASendToAFrozenServerTimesOut` guard the other side.

**Measured.** A store of 839d36b with 3 million records, on a server whose every read was delayed by 1 ms, migrated in 45 s, was backed up in 479 s and restored over itself in 961 s,
with the same rows and all three indexes afterwards. That is one run on an overloaded machine. The store of 153 million records has not been run.

**Cost.** A frozen server is noticed after 35 s instead of 30, because of the second connection's timeout. One server process that hangs in a statement, while the server still answers, now holds the historian until systemd's watchdog of 300 s, and a command for ever. [A later change](frozen-postgres-backend.md) narrowed that.
The historian still takes no order while it migrates.
