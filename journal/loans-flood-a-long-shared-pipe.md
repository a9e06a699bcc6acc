# Shares flooded a long shared pipe (VC6)

**Found by** a tester of the fix in [shared-pipes](shared-pipes.md), as the rest of CL10.

**How it showed.** With `design_storm_mm_per_h = 0`, two tanks drain through a manhole without a site, which has 4 ha in 6 mm/h, and 2,000 m of 0.6 m pipe. The manhole flooded 39 m3 (`passive` 0), and 164 m3 with 6 ha. The audit said `held`.

**Wrong guess.** From the source alone, we blamed the estimate of the runoff: a raise passes for a fall of the runoff until its water arrives. A trace shows an estimate of 100 L/s or more, above the true 67.

**Cause.** The pipe's capacity is 187 L/s, and the tanks' shares added up to 182. A pipe never takes the shares away. `shares.cpp` weighs a tank as a catchment that would fill it in a storm,
which is meant for tanks without one. Two tanks of 2,100 m3 then outweighed the manhole's 4 ha.

**Fix.** Each pipe between a site and the next owner keeps for uncontrolled runoff its part by true catchments. A tank's volume weighs only against other granted branches, unless a side link fills it.
This is a cap, so it changes a share only where such a pipe is the bottleneck.

**Not built.** Letting a pipe cut below the shares: the estimate counts all of a site's runoff against each pipe, so any rain would shut the branches. Weighing by catchments at every bottleneck would change the shares of most cities.

**Limit.** Shares still fill the pipe together with the rain that would just fill it from all catchments. Heavier rain on the manhole alone, while the tanks drain, can flood it.

**Cost.** None beyond the scatter; [the figures](open-gate-before-a-storm.md#cost) include it.

**Test.** `test_the_shares_of_large_tanks_leave_a_pipe_capacity_for_its_runoff` was seen to fail in all three cases without the fix. The tester's script passes, and is deleted.
