# The return dropped a dry-weather spill that spills.csv listed

**Found by** a tester of the fixes of returns and alarms (VR3). It was a regression.

**How it showed.** An outfall spilled in rain, its level failed, and 25 dry hours later its meter counted 90 m3. `dry_weather_count` and `unknown_weather_count` were both 0.

**Cause.** Rows with only unknown time between them count as one discharge, which took the weather of its first row.

**Fix.** Such a discharge is in dry weather if any of its rows is, and otherwise unknown if any is. Counting each row's weather was rejected without a trial: one discharge with
an outage could then count twice, which is no lower bound. The cost is that two dry-weather spills with only unknown time between them still count as one.

**Test.** `SpillSummary.RowsThatCountAsOneDischargeKeepTheWeatherOfEach`.
