# A rain counter that moved in steps revoked no permit (CN16)

**Found by** the tester of the connectors. 144 mm/h on a counter that the PLC refreshed once a minute were logged, but revoked nothing. So were 60 mm/h if every second sample read 0.

**Cause.** `RainIntensity` compared a step with the 5 s since the last sample, and took over 2 mm for a counter that was set. The logger allows a minute, and knows a return from 0.

**Fix.** A step over 2 mm counts as the rain since the last tip, or of the last minute if that is shorter, up to 1,000 mm/h. A counter that returns to its earlier reading counts only what exceeds it.

Accepting a large step only when it recurs would show each cloudburst a minute later.

**Cost.** A counter that is set forward by 2 to 17 mm revokes the permits for 30 minutes. The logger already booked up to 10 mm of that as rain.

**Tests.** `RainIntensityTest.SeesACloudburstInTheFirstStep*` and `SamplesThatReadZero*`.
The new tests of this bug were seen to fail without the fix.

## Steps of up to 2 mm (YK6)

A tester measured a revocation 131 s after the onset of 96 mm/h, against 35 s with a live counter, where the manual said "a minute later". The fix above did not change that time.
A first step of up to 2 mm (120 mm/h) cannot be told from one tip of a coarse bucket in drizzle, which must revoke nothing, so only the second step shows the rate. The manual was wrong, and now says up to two minutes.
`RainIntensityTest.SeesALesserCloudburstInTheSecondStep*` holds that bound. It passes on the earlier code too, and the tester's script, which expects the old sentence, still exits 1.
