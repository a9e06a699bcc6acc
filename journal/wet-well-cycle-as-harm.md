# A well stays between its pump's stop and start depths

**Found by** a review of the independent test of studies. The verdict said "adds 48.3 m3 of final storage" for a well that ended at 0.77 m under `mesh`
and 0.44 m under `passive`.

**Cause.** The law stops a run above the stop depth, and starts the next only at the start depth. A well without inflow never reaches it again.

**Failed attempt.** The verdict deducted the volume within each pump's cycle. The next independent test showed that this hid 1,497 m3, 58% of the inflow, in a
storm tank that `mesh` never drained. It was undone.

**Fix.** If the law has shifted the cycle of a well that a dry day does not fill, one more run drains it after a rest of 4 h. That costs one start for each storm.

**Limit.** A reboot forgets that run. A well that dry weather fills can be at any point of its cycle when a study ends, which the verdict can count as stored water.

**Tests.** `AWellWithoutDryWeatherFlowIsDrained`, `test_a_wet_well_that_ends_below_its_start_depth_is_no_harm`.
