# Control added to an overflow that pump runs cause every day

**Found by** the sweep: `standard/30/8301/small` added up to 30 m3 of dry-weather overflow, with 5 of 6 radio seeds.

**Cause.** The runs of pumps overflow there without control too. Controlled sites upstream change when those runs start.

**Fix.** Commissioning leaves every site upstream of such an overflow to the model. Leaving only the nearest stations changed nothing.

**Cost.** That district stores nothing.

**Test.** `test_a_regulator_that_pump_runs_fill_adds_no_river_spill`.
