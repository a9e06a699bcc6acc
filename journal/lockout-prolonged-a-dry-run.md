# A lockout prolonged another pump's dry run on a frozen level

**Status.** A PLC without the cut-out or *return* is no longer driven; see [control-block-version-2](control-block-version-2.md) and [plc-acceptance-test](plc-acceptance-test.md).

**Found by** the independent test of the record of orders: 102 s in place of 80 s, under a PLC without the cut-out.

**Cause.** Only the watchdog ends such a run, and a lockout, which must not wait, restarts it.

**Fix.** If a command has restarted it, the last decision before the level becomes implausible returns all driven actuators. That is within 10 s of when the
watchdog would have expired, and raises `hardware_trip` too. This avoids the three faults of [an earlier attempt](early-return-on-a-frozen-level.md): it comes after
a once-a-minute transmitter has refreshed, returns all actuators or none, and counts as a trip.

**Tests.** `AnotherPumpsLockoutDoesNotProlongADryRunOnAFrozenLevel` and `ALockoutReturnsNoPumpAtALevelThatIsRefreshedOnceAMinute`.

**What remains.** A PLC without *return* has no such command. Nor does P1 allow one on a level that is already implausible, so a lockout then still adds up to 60 s.
