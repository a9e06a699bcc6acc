# A brief surge erased the governor's excess

**Found by** the fault search: seed 60002896 released 1,030 L/s on a holding of 488, at 2.65 m in a reach that is full at 3.25 m.

## Cause

The governor was closing the gates, with most of its tolerance used. The closing made a surge, and for three decisions the reach was "about to fill".
The governor takes a minute that has not ended to be like the latest, so it counted 4 m3/s as backed. The shortfall against that flow emptied its account in 10 s.
The audit's minute ended after the surge and exempted nothing. The gates then used the tolerance a second time.

## Fix

Under the full band, a shortfall counts only against the allocation and the minutes that have ended in every alignment. An expected exemption still permits a release, but repays nothing.

We did not build one account for each alignment, which would follow the audit exactly. The minutes are metered with margins for noise, so a full, wide pool would
collect an excess that it does not have, and close its gates.

## Tests

`ReleaseGovernor.P4ABriefSurgeUnderTheFullBandOffsetsNoExcess` and `FaultSearch.P4Regression60002896`. [The cost](drowned-gate-runoff.md#tests-and-cost) is nil.
