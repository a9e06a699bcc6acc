# On a long chain, sites rested in steady rain (CL6)

**Status.** Fixed.

**Found by** the tester of control. A tank 60 lossy hops from the gauge rested five or six times in 3 h of rain.

**Cause.** A renewal of the rest time waits 5 s at each hop and repeats after 15 s, to share frames. That is about 15 s a hop, and it has 900 s.

**Fix.** A renewal that is over a sixth of `rest_delay_s` old goes on with the intervals of a wake. Using those always would add frames in every city, and most are under ten hops deep.

**What remains.** The hops' own delays must fit into `rest_delay_s`: about 100 hops at 5 s and 30% loss, by estimate. 90 are tested.

**Does it add harm?** At 90% loss renewals are late in a small city too. The fix was held back once, because `test_known_harm_of_heavy_radio_loss_on_unrestricted_storage` had a mean of 54 m3 against a bound of 50, over 12 runs.
Over 64 radio seeds, the mean flooding is 37.2 m3 without this fix and [CL12's](dead-gauge-kept-a-permit.md), and 27.3 with both, with standard errors of 5.4 and 4.4. So that was the scatter.

**Test.** `WakeExchangeTest.ALastingCauseKeepsASiteAwakeBehindNinetyLossyHops`.
The new tests of this bug were seen to fail without the fix.
The tester's script shows three rests without it, and none with it.
