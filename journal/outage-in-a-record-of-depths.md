# Missing rain counted as dry without a word

**Found by** a tester of studies (ST2, ST11, ST12).

**How it showed.** A record of depths that lacked 90 of 120 days gave 15,840 m3 of spill for 63,706, with no warning. With `missing_rain = "dry"`, a gap of a day hid that the record ended
330 days early. Hourly rain on most of a catchment got no alert beside one gauge by the minute.

**Cause.** `rain_hold_s`, which depths require, switched off the search for outages. That search returned at its first find. The rain's step was the lowest decile of all gauges' rows together.

**Fix.** The search always runs, and exempts only a period within `rain_hold_s`. Its one message has the first gap, the count and total of all, and the record's ends. A study's page repeats it.
The step is that of the coarsest gauge in use.

**Cost.** A file that lists a dry day row by row, and elsewhere omits over 3 h, now needs `missing_rain` even with `rain_hold_s`.

**Not fixed.** An inflow series that ends before the run is still 0 afterwards without a warning, as in SWMM. Depths with few single tips and no `rain_unit` are still read as mm/h.

**Tests.** `test_an_outage_is_refused_whatever_the_unit_and_the_hold` and `test_the_warning_covers_every_outage_and_the_early_end` in `tests/city/test_rain_input.py`, and
`test_a_coarse_gauge_and_missing_rain_are_reported` in `tests/study/test_answers.py`.
