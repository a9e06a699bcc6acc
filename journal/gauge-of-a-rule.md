# On SWMM, a gauge that only a rule used stayed dry

**Found by.** A lead of the independent test of studies.

**How it showed.** With that gauge's column in `rain.csv`, a rule shut a gate on the native plant and not on SWMM: 543 m3 of spill against 368.

**Cause.** SWMM reads a gauge only if a subcatchment or a unit hydrograph names it.

**Fix.** Its copy of the model has an empty unit hydrograph for that gauge. With the model's own rain, both plants still leave it dry, as SWMM does alone.

**Test.** `test_a_gauge_that_only_a_rule_uses_gets_the_rain_of_the_scenario`.
