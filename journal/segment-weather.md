# A segment derived its weather from itself

**Found by** a tester of studies (ST1), and one of the pages (PG8).

**How it showed.** With an inflow series, a study of 60 days reported 457,139 m3 of wet-weather inflow for 33,991, and no dry-weather overflow for 3,010 m3. A record with 8 storms had "9 storms".

**Cause.** `make_rain_record` takes a model with an inflow series and no rain for one whose storms are in that series. It ran on each segment's city, so a dry segment was wet throughout.
`list_storm_periods` had the same mistake: a segment's first period started at its cut, and the study guessed to which storm it belonged, which moved the hour before a storm into it. The count
of storms included the period before the first.

**Fix.** `resolve_record_weather` decides both once, and each segment inherits them on its own clock. The guess in `add_storms` is gone. `storm_count` omits a dry start. The tolerance of the
network's storage now follows the first day's inflow, which is never more than the first storm's was.

**Tests.** `test_a_dry_segment_of_a_model_with_an_inflow_series_has_dry_weather` and `test_a_dry_start_is_no_storm` in `tests/study/test_answers.py`. The differential test compares each storm's inflow.
