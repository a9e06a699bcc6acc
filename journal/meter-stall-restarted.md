# Single bad samples hid a dead meter

**Found by.** The independent test of the connectors.

**How it showed.** A meter stood still for 10 minutes under a level above the crest, and read as no spill if one level in 20 was NaN, or one count a minute was too high.

**Cause.** Either restarted the timeout of 150 s.

**Fix.** Only a confirmed rise, a level under the crest, or over 30 s without a plausible level restarts it.

**Test.** `StationTest.SingleInvalidLevelsDoNotHideAStalledMeter`, `Metering.ImplausibleLevelSamplesDoNotHideAStall` and `BlipsDoNotHideAStall`.

**Cost.** None.
