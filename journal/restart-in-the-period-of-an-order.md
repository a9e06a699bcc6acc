# A quick restart erased an override

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

**Found by** the independent test of the field fixes, which restarted a controller in the sample period in which it had stored an override.
The new boot erased it. After the end of a site's latch, the same restart let an override from before the latch act.

**Cause.** The new boot's estimate of the PLC's counter was a few milliseconds below the stored one, which passed for a restart of the PLC.

**Fix.** No estimate exceeds the value that the PLC showed, so only that value decides whether the counter has restarted.

**Failed attempt.** A tolerance of 10 s hid real restarts. The next independent test restarted a PLC twice, and an override of 900 s lasted 1,585 s.

**Tests.** `ABootInTheSamePeriodKeepsAnOverrideAndTheEndOfALatch`, `OneOutlastsABootInThePeriodInWhichItWasStored` and `ARestartIsSeenJustBelowTheStoredCounter`.
