# A test of an unmapped meter read an alarm's series as the counter

**Found by** a run of the deployment tests: `test_an_unmapped_meter_is_unknown_long_before_its_reading_is_too_old` passed in 1 of 7 runs. One reached its timeout of 600 s, and five were stopped after 45 or 100 s.

**Cause.** The test waits until the outfall has no counter, but `read_counter` matched any series with the outfall's label. `returned_alarm_age_seconds` has that label for three days after a spill. The counter itself was absent, as required.

**Fix.** `read_counter` skips the series of alarms. The product is unchanged. Three runs then passed.
