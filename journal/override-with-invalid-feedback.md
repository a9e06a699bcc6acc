# An override of a pump with an invalid feedback was acknowledged, and never applied

**Found by** a tester (VC4), in the fix of [invalid readings](invalid-actuator-readings.md). The speed register of a running pump turned NaN. `override --setting 0` was acknowledged, and the pump still ran 400 s later.

**Cause.** The guard gives no setting to an undriven pump whose run state it cannot see. It then stored the override, as it does when a limit only delays the setting.

**Fix.** The guard stores no override in that state. The order stays pending, and applies if the feedback returns within its duration. A lockout still stops the pump.
Commanding the setting anyway was rejected: without feedback the minimum run and rest are unknown.

**Test.** `InvalidReadingTest.StoresAnOverrideOfAnUndrivenPumpOnlyWithAValidPosition`.

**Cost.** As at c8044460, such a pump cannot be overridden.
