# A level gauge that fails to 0 through its damping, or during a restart, is trusted for 300 s (TC4)

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** SAF3 (frozen level), SAF4, PLC4 ("constant for 75 s"); docs/promises.md limits a stuck sensor's effect to 75 s.

**How it shows.** A tank is at 2.5 m behind a throttled gate, and its gauge falls to 0 with a time constant of 3 s. The controller takes 0 for the level, sends a *set* on it, and keeps
its heartbeat. The gate stays throttled for **about 300 s, past the limit of 3.0 m** (3.1 m), with no alarm until then. After a fall in one step the PLC takes over in 59 s.

**Cause.** `core/controller/safety/sensor_monitor.h:49` sets `has_dropped_to_zero_` only if the last step to 0 exceeds 0.5 m, and a boot has no previous reading. A zero then needs 60 repeats (line 22).

**Fix.** While the site drives an actuator, a zero gets the 15 repeats of any other level if it comes within 12 readings of a depth over 0.25 m, or of a boot. Once the noise has interrupted the zeros, they get 60 again.

Allowing 15 repeats after any fall was rejected without a run. An empty node reads zero 15 times in a row with probability 0.0005, so a manhole below a pump with 100 runs a day would be suspect every three weeks.

**What remains.** A gauge that needs over a minute from 0.25 m to zero is drifting, and its zero is trusted for 300 s.

**Tests.** `FailedGaugeTest.*`.
The new tests of this bug were seen to fail without the fix.
