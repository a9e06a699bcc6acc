# A slow link lengthened a dry run on a frozen level

**Found by** the independent test of the record of orders: 97 s against the stated 80 s, with samples every 10 s and no cut-out.

**Cause.** `SensorMonitor` counted repeats in samples, not in time.

**Fix.** A repeat after a period without readings counts for both periods.

**Test.** `ASlowLinkDoesNotDelayTheVerdictOnAFrozenLevel`.

**Cost.** On such a link 8 repeats make a sensor suspect. At the least noise that is checked, a still level gives those with probability
1.5e-7 for each sample.
