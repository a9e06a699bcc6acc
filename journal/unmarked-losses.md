# Two losses had no mark

**Found by.** Reading the code for whether a gap always marks a loss, and a lead of the independent test of the log.

**How it showed.** The log of a destroyed site that was then revoked just ended, and its records after a hole stayed held for
good. A refill from replicas that had evicted records left a hole in a log, with a gap and no alarm.

**Cause.** Only a later boot record gave a gap. `missing_history` looked only at the start of each log.

**Fix.** A retired site's held records are stored, and a gap ends its log unless that has its `final` record. A hole before
the window raises `missing_history` until a restore fills it or a new backup accepts it. Two losses have no fix. A record
that never left a destroyed disk has no other copy, and waiting for one before each command would stop control in a cut-off.
A rollback of records that neither the PLC nor a neighbour saw leaves every device as a crash before their write would, so
only a gap after every crash could mark it.

**Tests.** `Delivery.P2AGapMarksTheEndOfALogThatARetiredSiteDidNotClose`,
`Replicas.P2AHoleBetweenABackupAndTheWindowRaisesTheAlarm`, and `LogLimits` for the two that no program can find; see [unverified-ends-and-rows.md](unverified-ends-and-rows.md).
