# A storm in a runoff file was reported as dry weather

**Found by.** The independent test of studies.

**How it showed.** With `USE RUNOFF` and 0.1 mm in a gauge that SWMM then ignores, all spills of a 35 mm storm had `dry_weather` true.

**Cause.** A saved file made the rain unknown only if every gauge was dry.

**Fix.** For the flag of a spill, it always does.

**Failed attempt.** Making the rain unknown for the summary too. A second independent test showed that the verdict then missed 1,565 m3 of true
dry-weather overflow. So `dry_weather_overflow_ml` followed the gauges for one release, which erred toward harm.

**Second fix.** The files hold the missing fact. A runoff file has each subcatchment's rain, and an RDII file has rows only while there is a flow, so
`make_wet_record` reads them before the run. Taking wet weather from the running plant's inflows was the other option. It lost because SWMM's steps
differ between policies, so two runs could disagree on where a storm begins, and because runoff has a tail of days.

**Tests.** `test_a_storm_in_a_runoff_file_is_no_dry_weather_whatever_the_gauge_holds`.

**Cost.** The flag is also empty where the gauges do hold the rain from which the file was saved.
