# A storm in a runoff file was reported as dry weather

**Found by.** The independent test of studies.

**How it showed.** With `USE RUNOFF` and 0.1 mm in a gauge that SWMM then ignores, all spills of a 35 mm storm had `dry_weather` true.

**Cause.** A saved file made the rain unknown only if every gauge was dry.

**Fix.** For the flag of a spill, it always does.

**Failed attempt.** Making the rain unknown for the summary too. A second independent test showed that the verdict then missed 1,565 m3 of true
dry-weather overflow. So `dry_weather_overflow_ml` still follows the gauges, which errs toward harm: `test_a_saved_storm_is_no_dry_weather_overflow`.

**Tests.** `test_a_storm_in_a_runoff_file_is_no_dry_weather_whatever_the_gauge_holds`.

**Cost.** The flag is also empty where the gauges do hold the rain from which the file was saved.
