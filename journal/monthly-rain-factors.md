# The monthly rain factors were skipped in two places

**Found by** the independent test of the clients. 0.4 mm under a factor of 0.5 was not `dry_weather`. With the model's own gauge and 1.3 in every month, the native plant spilled 2,114 m3 and SWMM 1,081.

**Cause.** The rain record used raw intensities. SWMM leaves a gauge's first readings unscaled, and only `rain.csv` was scaled for it.

**Fix.** The rain record and the mean rain of the time series apply the factors. SWMM gets the model's own gauges already scaled. The warning that EPA SWMM differs now covers equal factors too.

**Cost.** For such a model `--plant swmm` differs from EPA SWMM run by itself. Rain that only SWMM reads keeps SWMM's scaling.

**Test.** `test_dry_weather_counts_the_rain_after_its_monthly_factor` and `test_the_monthly_factor_scales_the_first_rain_of_a_rain_file`.

## Across the end of a month

A later independent test of studies started at 22:30 with hourly rain. The hour across midnight got only the first month's factor on SWMM: 9,572 m3
against 13,569. The series' interval now also divides the time to midnight. `test_rain_across_the_end_of_a_month_gets_both_factors` shows it.
