# A simulation read its whole `-wal` at each commit

**Found by** a reproducer whose `compare` of 120 days timed out after 240 s. Ten days of three sites took 13 CPU seconds, against 2 on 262807e.

**Cause.** Before each commit the store looks for its commit marker in the `-wal` (`foreign-wal.md`). A simulation writes none, so the search
read up to 32 MB every time. That slowed every policy with controllers, including `passive` with orders.

**Fix.** A simulation checks its `-wal` only when it opens the store. The reproducer passes in 51 s.

**Test.** `StaleLog.ASimulationDoesNotReadItsLogAtEachCommit`.
