# An override that shut a gate undid itself

**Found by** the independent test of the orders' record. About 20 minutes after the override, in dry weather, the PLC opened the gate.

**Cause.** The pipe below drained, and its gauge fell gradually to zero. The model's pipe is never empty, so `DriftMonitor` took that for downward drift and stopped the heartbeat.

**Fix.** Such zeros do not count while a command or a lockout keeps the actuator's flow under that of dry weather.

**Test.** `APipeThatDrainsBelowAShutGateIsNoDrift`.

**Open.** The next site downstream cannot tell that drained pipe from a drift, if its gauge reads a constant zero too.
