# A well stays between its pump's stop and start depths (open)

**Found by** a review of the independent test of studies. The verdict said "adds 48.3 m3 of final storage" for a well that ended at 0.77 m under `mesh`
and 0.44 m under `passive`.

**Cause.** The law stops a run above the stop depth, and starts the next only at the start depth. A well without inflow never reaches it again.

**Failed attempt.** The verdict deducted the volume within each pump's cycle. The next independent test showed that this hid 1,497 m3, 58% of the inflow, in a
storm tank that `mesh` never drained. It was undone. The fix belongs in the law, which should finish a cycle that it has interrupted.

**Test.** The expected failure `test_a_wet_well_that_ends_below_its_start_depth_is_no_harm`.
