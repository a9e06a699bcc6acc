# After a reboot, a gate's stops counted as reversals

**Found by** the audit of handovers, in `fault_search --races` seed 4. A site left a gate with one true reversal to its PLC for 35 minutes of a storm.

**Cause.** The law stops a moving gate by commanding its present position. The replay of the log computes that position with other rounding, and counted a move back, and another forward.

**Fix.** A setting within 0.0001 of the replayed position is no move.

**Test.** `ACommandThatStopsAMovingGateIsNoReversal`.
