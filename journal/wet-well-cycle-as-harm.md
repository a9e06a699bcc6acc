# A wet well's cycle counted as stored water

**Found by** a review of the independent test of studies. The verdict said "adds 48.3 m3 of final storage" for a well that ended at 0.77 m under `mesh`
and 0.44 m under `passive`, both between its pump's own stop and start depths.

**Cause.** The check compared the storage at one instant, at which two runs are at different points of the pump's cycle.

**Fix.** A summary has the unused volume of those cycles, and the longer runs deduct its difference. A well with a gravity outlet below the start
depth has none, so water that a gate holds there still counts. Backwater in the well's pipes is not deducted.

**Tests.** `test_a_wet_well_that_ends_below_its_start_depth_is_no_harm`, `test_a_tank_with_a_gate_below_its_pump_has_no_unused_well_volume`.
