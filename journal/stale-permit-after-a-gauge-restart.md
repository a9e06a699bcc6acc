# A restart of the gauges gave a resting site a permit (AK7)

**Status.** Open.

**Found by** a tester, on real processes. Over 3 h after the last tip, the controllers of all of a site's covering gauges restarted, and the site went from `resting` to `held`. No stored water was measured.

**Cause.** `RainPermit::rest` keeps `is_wet_`, and only `kNoRain` clears it, not `kNoRainSinceBoot`.

**Not tried.** To clear it in `rest` also makes a waking site wait for each silent gauge, which needs the measurements of flooding and spill. The narrower fix clears it at `kNoRainSinceBoot` after a rest.

**Test.** `RainPermitTest.KnownBugAGaugeThatRestartsDuringARestGivesNoPermit` is an expected failure.
