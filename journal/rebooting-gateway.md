# One rebooting gateway stalled every log (LS5)

**Found by** a tester. With a gateway that rebooted every 3 minutes, logs were up to 84 minutes late after two hours, and 19 of 40 lockouts unacknowledged, with no alarm.

**Cause.** Each boot of a gateway started a new session of its replica, which read all blocks (up to 9 minutes) before it wrote one. The new session also reset the silence, so the gateway never counted as failed.
Every commit waited 10 minutes for it. A single reboot stalled the city's acknowledgements for 9 minutes in the same way.

| option | verdict |
| --- | --- |
| keep the silence across sessions, and fail over | not built: the stall lasts 8 minutes, then the window is rewritten on another gateway for 8 to 16 more, and a period just above the read time never fails over |
| trust the disk after a reboot | an old or empty disk would leave a hole behind which no later read finds a block |
| probe, resume, and verify meanwhile (chosen) | |

The session keeps a checksum of each block. After a reboot it reads the first, the last and the newest block, which an empty, truncated or old disk lacks, and then writes again. All other blocks are verified beside the writes,
and any difference starts a new session as before. A gateway whose session restarts three times before its replica is in step counts as failed, with `replica_failed`, until it has kept its blocks for 30 minutes.

**Tests.** `Replicas.AGatewayThatRebootsFasterThanItsReplicaIsReadHoldsUpNoRecord` and `Replicas.AGatewayThatKeepsLosingItsBlocksIsReplacedUntilItIsStable` fail without the fix.
`Replicas.P2AreWrittenAgainAfterARebootWithAnOldOrDamagedReplica` guards the shortcut.

**Cost.** 256 kB of memory for each full replica. Damage in the middle of a replica is repaired after up to two reads instead of one. A start of the historian still reads before it acknowledges.
