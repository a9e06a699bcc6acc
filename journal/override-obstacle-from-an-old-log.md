# An override showed as in force while the flood level held its gate open

**Found by.** The independent test of clients' records.

**How it showed.** Behind a relay with a failed disk, `/api/state` had no obstacle for an override of 0, beside a 16 s old status with the gate fully open.

**Cause.** The obstacle came from the newest stored command alone, and such a relay passes statuses but no logs.

**Fix.** A status that is 30 s newer than that command decides. A fully open actuator is at the flood level under `high_level`, and otherwise unconfirmed.

**Tests.** `OverrideObstacle.AStatusThatIsNewerThanTheStoredLogDecides`.
