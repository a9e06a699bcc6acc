# SWMM dropped the last row of a rain file

**Found by** running a weather service's rain file as editors save it. Without a final line feed, the inflow was 1,249 m3 instead of 1,747.

**Cause.** SWMM takes each line's length to be one less than it is, and the last row was then too short.

**Fix.** SWMM gets a copy that ends in a line feed.

**Test.** `test_the_last_row_of_a_weather_service_file_falls_without_a_line_feed`.
