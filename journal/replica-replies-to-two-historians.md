# A gateway sent the first historian every other historian's replica blocks

**Found by** reading the multiplexer while the replica's window was widened. No user saw it, since a read took only 9 kB/s.

**Cause.** The first release let the only replica grow past 16 MiB, into what is now the second historian's. So that the first historian could read such blocks, the gateway sent it the reply to every read.
Another historian's read then took twice the gateway's uplink, and loaded the first historian's link at a rate that no window of its own measured.

**Fix.** The gateway sends those blocks only once the first historian has asked for one.

**Test.** `MultiplexerTest.TheFirstHistorianGetsBlocksBeyondItsReplicaOnlyOnceItAsksForOne`.
