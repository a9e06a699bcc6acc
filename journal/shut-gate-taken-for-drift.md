# An override that shut a gate undid itself

**Found by** the independent test of the orders' record. About 20 minutes after the override, in dry weather, the PLC opened the gate.

**Cause.** The pipe below drained, and its gauge fell gradually to zero. The model's pipe is never empty, so `DriftMonitor` took that for downward drift and stopped the heartbeat.

**Fix.** Such zeros do not count while a command or a lockout keeps the actuator's flow under that of dry weather.

**Test.** `APipeThatDrainsBelowAShutGateIsNoDrift`.

**The next site** could not tell that drained pipe from a drift, and stayed suspect for at least 45 minutes after the water returned. The fact exists only at the gate, so the sensor check now carries it,
and a site whose own pipe is then empty passes it on. Only orders set it: the law throttles in every storm, and that would add frames when the radio is busiest. A constant zero is still suspect while it lasts.
