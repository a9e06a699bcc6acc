# On a lossy serial line, the learned pause blocked every write

**Found by.** The independent test of the PLC connector.

**How it showed.** With 26 reads in a sample and 3% of requests lost, the heartbeat ended and a lockout stayed pending, with no current alarm.

**Cause.** Random losses look like overruns, and raised the pause to 400 ms. The reads then took longer than the 10 s for which a write is valid.

**Fix.** A learned pause does not stretch the longest sample beyond 7.5 s. The first fix counted only the pauses, and a second independent test
blocked a lockout again with responses that took 0.14 s.

**Tests.** `LeavesTimeForAWriteAfterManyReadsOnALossyLine`.

**Rejected by reasoning.** Counting only failures at the same request as overruns: a PLC whose busy time varies also fails at random.

**Cost.** A PLC that needs longer pauses than that needs `request_gap_ms`.
