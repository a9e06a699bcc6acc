# A stopped PLC without a control block vouched for light rain

**Found by** a tester, [from the code](leads-from-outside-tests.md).

**Cause.** A site publishes its rain gauge while its level is invalid. Without a control block, a frozen level is also the only sign of a PLC in STOP, whose counter then kept permits alive through a cloudburst.

**Fix.** While the level is frozen and no PLC clock is read, the site publishes its gauge only from 10 mm/h, which takes a moving counter.

**Test.** `StoppedPlcTest.AFrozenLevelEndsTheRainLevelUnlessThePlcsClockRuns`.
The new tests of this bug were seen to fail without the fix.
