# A reboot cleared a stuck actuator's alarm, and trusted a gauge's spikes

**Found by** a review of [the state that a boot loses](sensor-verdicts-across-reboots.md).

**Cause.** Both verdicts were only in memory. A stuck pump that the PLC has taken back shows no fault until it is next due to switch. A spike started a pump against an override.

**Fix.** `StuckStore` keeps the position of each stuck actuator, and after a boot its alarm lasts until it has left that position. The actuator is available
to the law again, or a repaired gate would never move. `SpikeStore` keeps the count and the heights of the spikes. Each has unused bytes of the disk's header, and a version.

The independent test in the field found that a gate that had jammed within 5% of its target kept the alarm after its repair. Reaching the target now ends it:
`ARestoredJamNearTheTargetEndsWhenTheGateReachesIt`.

**Tests.** `RebootTest.AStuckPumpKeepsItsAlarmUntilItMoves` and `RebootTest.AGaugesSpikesAreStillRejected`.

**Cost.** One sync for each change. An actuator that is repaired while its controller is down keeps the alarm until its next move.
