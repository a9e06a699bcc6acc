# Two false `stuck_actuator` alarms after a boot

**Found by** the independent test of the field fixes.

**A gate that closed during a restart** had the alarm for 85 s. `ActuatorMonitor` took the position before its first sample for 0, so the
gate seemed to get no closer to its target. The first sample is now no stall. Test: `AGateThatClosesAtTheBootIsNotStuck`.

**A gate that jammed at 0.90** kept its restored alarm after it had opened fully. `StuckStore` kept the position in 4 bits, whose rounding
widened the tolerance to include 1. It now keeps 8 bits. Test: `ARestoredJamEndsWhenTheGateMovesBySixPercent`.
