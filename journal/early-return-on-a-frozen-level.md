# A pump waited for the watchdog on a frozen level

**Found by** reading the known issues. Under a PLC without the cut-out, a pump ran dry for 79 s, and could be started on a level that had repeated for a minute.

**Cause.** Before the fifteenth repeat, the controller only withheld its heartbeat.

**Fix.** From the seventh repeat, a pump that is to run is returned to the PLC, and none is taken over. Unlike a stop, that is right whether the well is filling or empty.

**Tests.** `HeartbeatTest.RunningPumpsReturnToThePlc*` and `NoPumpIsStartedOnALevelThatHasFrozen`.

**Cost.** At the least noise, a still level returns a pump for one decision once in a million samples.

**What remains.** A PLC without *return*, or a pump within its minimum run, still waits 80 s. A stop that expires during a sync of over 10 s is not repeated as
[a lockout is](lockout-on-a-slow-disk.md): its record would name a sample that is older than P1 allows, and the log could no longer prove that rule.
[The other cases](commands-on-a-frozen-level.md) need the cut-out.
