# Rain after the end of a run counted as harm

**Found by** the independent test of the yearly study. A run of 24 h got "adds 2,765 m3 of final storage" because its rain record had another storm at 93 h.

**Cause.** The check on storage repeats both runs 72 h longer, to let them drain, and kept the record's later rain.

**Fix.** `extend_without_rain` ends every gauge's rain with the run. `run`, `compare`, `report` and siting use it. Runs that a user passes to `harm --longer` are the user's own.

**Test.** `test_rain_after_the_run_is_no_stored_water`.

**Inflow series.** The independent test of the fix showed the same false verdict from a later storm in an `[INFLOWS]` series. After the end of the run, such a series now keeps only
its least flow, which is 0 for a hydrograph and the night flow for sewage. SWMM gets it as a new series. `test_a_later_storm_in_an_inflow_series_is_no_stored_water` covers both plants.
