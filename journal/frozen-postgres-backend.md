# A frozen PostgreSQL backend was awaited without a limit (VS1)

**Found by** a tester of [the renewed timeout](slow-postgres-statement.md), which caused it. The backend of `watch` got SIGSTOP inside a statement, and `watch` lacked a new lockout 100 s later. The last release showed it after 28 s.

**Cause.** `pg_stat_activity` reports a frozen process as `active`, and that renewed the timeout of every statement.

| option | verdict |
| --- | --- |
| measure the backend's progress | an unprivileged role has no counter that moves during every statement, and a busy process has no wait event |
| cap the renewals | brings back a size of store that cannot be migrated |
| renew only where a statement may be long (chosen) | the programs that recover by connecting again have short statements |

**Fix.** `TimeoutRenewal` selects the statements. The reads of `watch` are never renewed. A running historian renews only the fetches of a scan. A migration and the commands renew every statement, as before.

**Tests.** `Postgres.ACancellableReaderTimesOutAtAFrozenBackend` and `Postgres.ARunningHistorianAwaitsAScanButTimesOutAtAFrozenBackend`. `Postgres.AStatementMayTakeLongerThanTheReplyTimeout` guards the other side.

**Left open.** A backend that freezes in a migration, a historian's scan or a command is still awaited, as is one that freezes in the few statements that open a store. The watchdog ends a historian's wait, and the operator a command's.
