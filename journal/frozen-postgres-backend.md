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

## The statements that were still renewed

A backend that froze in a migration, a historian's scan, a command or the opening of a store was still awaited until the program was ended.

| option | verdict |
| --- | --- |
| `pg_stat_progress_create_index`, or a change of `wait_event` | neither moves during a sort, and the other statements have no counter |
| a `statement_timeout` that doubles at each retry, as proof of life | repeats up to half of the work, and destroys a cursor |
| cap the renewals by the size of the database (chosen) | no size is too large, and every wait ends |

**Fix.** The statements that open a store are never renewed, so they fail after 30 s. Any other is renewed until it has run for 30 s plus 1 s for each MB of `pg_database_size`.
The slowest migration measured, with 1 ms added to each read, took 45 s for 3 million records, or about 700 MB. That is 15 times faster than the cap.

**Test.** `Postgres.ARenewedTimeoutEndsAtAFrozenBackend` sees the statement fail after 60 s, where the old code still waited. The opening has no test of its own, since its statements cannot be frozen on cue.

**Left open.** The cap is hours on a large store: 3.6 for 13 GB. The watchdog still ends a historian's wait sooner.
An unprivileged role sees a frozen process and a sorting one alike, so a lower cap would fail large migrations again. The expected failure is `Postgres.KnownBugAFrozenBackendOutlastsTheReplyTimeout`.
