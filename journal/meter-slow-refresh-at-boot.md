# A restart around a slow meter's update lost its water

**Found by.** A review of the meter fixes.

**How it showed.** With `refresh_s = 900`, a restart of 60 s across an update left 1,800 of 3,600 m3 unknown.

**Cause.** The historian judged a step across a boot by the default refresh time of 60 s.

**Fix.** A boot's first reading states the meter's refresh time.

**Test.** `Metering.ARestartAroundASlowMetersUpdateLosesNothing`.
