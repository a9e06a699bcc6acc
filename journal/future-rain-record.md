# One rain record with a future date makes later wet-weather spills dry-weather spills (TT3)

**Status.** Fixed; see [boot-clock-leads](boot-clock-leads.md).

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** RET4, RET1.

**How it shows.** A gauge site boots with a clock that is 6 h fast, for 5 minutes. An hour after the correction 6 mm fall there, and an outfall
spills. The view `rain` has that rain with its true date, but `spills.csv` has `rain_mm` 0.00 and `dry_weather` true, also after the 6 h have passed.
In the second run `dry_weather` was empty, presumably because the loaded machine left a gap in the other gauge's day.
This is not LH11: the records that are misplaced have the right date. It lasts for as long as the clock was ahead. By the code, `daily_rain.csv` and
`replay` get all that rain at one instant.

**Cause.** No interval may end before the previous one (`analysis/report/recorded_rain.cpp:20`), so all later rain is dated at the wrong record.

**Script.** `tests/known_bugs/scripts/fast_gauge_clock_moves_later_rain.py`
