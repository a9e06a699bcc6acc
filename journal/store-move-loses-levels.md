# Three faults in a move to another store

**Found by.** The independent test of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A move while the historian was stopped lost the levels and alarm actions since the backup | Only a running historian knew the old store | It keeps the last open store's location beside its configuration | `test_a_move_while_the_historian_is_stopped_keeps_the_levels_since_the_backup` |
| A move failed if an actuator had been added since the backup | Its orders were copied before the new store knew it | The catalogue is updated first | `Backup.AMoveToAnotherStoreKeepsWhatHasArrivedSinceTheBackup` |
| A running historian refused every move to PostgreSQL | The rollback of the trial write closed the connection before the checks | The trial comes last | `Backup.ARunningHistorianAcceptsAStoreThatHoldsTheHistory` |
