# A later storm in a routing interface file counted as stored water

**Found by** the independent test of the clients. On SWMM the verdict was 5,052 m3 of final storage, and on the native plant none.

**Cause.** `replace_inflows` rewrote only `[INFLOWS]`, and gave a row the interface file's series if its node had both.

**Fix.** It keeps the two apart, and writes a new interface file from the cut series. That file has no pollutants, which move no water.

**Test.** `test_a_later_storm_in_a_routing_interface_file_is_no_stored_water`.
