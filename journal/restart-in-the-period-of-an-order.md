# A quick restart erased an override

**Found by** the independent test of the field fixes, which restarted a controller in the sample period in which it had stored an override.
The new boot erased it. After the end of a site's latch, the same restart let an override from before the latch act.

**Cause.** The new boot's estimate of the PLC's counter was a few milliseconds below the stored one, which passed for a restart of the PLC.

**Fix.** A counter up to 10 s below the stored one counts as equal to it.

**Test.** `ABootInTheSamePeriodKeepsAnOverrideAndTheEndOfALatch`.

**Cost.** A restarted counter that a boot first sees within those 10 s shows no restart, like one that has passed the stored value.
`OneStaysInterruptedIfItsCounterPassesTheOldValueBeforeTheRepair` took 1 ms for a restart, and now starts 10,001 ms below.

**Open regression.** The next independent test restarted a PLC twice, so that the stored counter was under 20 s, and an override of 900 s lasted 1,585 s
(`ARestartIsSeenJustBelowTheStoredCounter`). The fix stays, since the old fault needed only one restart of the controller.
