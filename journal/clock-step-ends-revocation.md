# A forward step of the wall clock ends a revocation (TC8)

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** CTL12 (control does not depend on the date), CTL15, AUD2.

**How it shows.** 144 mm/h revoke the pilot's permits for 30 minutes. N3's clock is stepped by 1 h, and it **drives its gate again 260 s after the cell**, while N7 is still revoked. After a plain restart it stays revoked.

**Cause.** `RainPermit::restore_state` (`core/controller/control/rain_permit.cpp:83,89`) compares a logged date with the new clock, and allows only for a step backward. The shutdown record has the step.

**Fix.** A boot adds the forward steps of the shutdown records to the end of the logged revocation.

A clock that is set forward while the controller is down leaves no such record. The PLC times its last change by itself, so a boot compares that with the date of the last setting in the log, as the wear of gates already did.
Without such a setting, the time since the last record does not count at all.

Never counting that time was simpler, but would prolong a revocation at each ordinary reboot.

**Cost.** A site that has never set an actuator, or whose PLC has restarted too, stays revoked for up to 30 minutes after a long outage.

**Tests.** `RainPermitTest.ARevocationOutlastsAForwardStepOfTheClock` and `OnlyTheTimersOfThePlcShow*`. The tester's script exits 0.
The second test was seen to fail without its fix.
