# On a long chain, sites rested in steady rain (CL6)

**Status.** Open. The fix and its test are in [a patch](faster-ends-and-renewals.patch), which is not applied.

**Found by** the tester of control. A tank 60 lossy hops from the gauge rested five or six times in 3 h of rain.

**Cause.** A renewal of the rest time waits 5 s at each hop and repeats after 15 s, to share frames. That is about 15 s a hop, and it has 900 s.

**Fix.** A renewal that is over a sixth of `rest_delay_s` old goes on with the intervals of a wake. Using those always would add frames in every city, and most are under ten hops deep.

**What remains.** The hops' own delays must fit into `rest_delay_s`: about 100 hops at 5 s and 30% loss, by estimate. 90 are tested.

**Why it is not applied.** At 90% loss renewals are late in a small city too. `test_known_harm_of_heavy_radio_loss_on_unrestricted_storage` then had a mean of 54 m3 against a bound of 50, over 12 runs that scatter from 0 to 180.
It passed in a build with other changes of the shares, so this may be chance. Another divisor was not tried, since it would have been chosen to pass seeds.

**Test.** `WakeExchangeTest.ALastingCauseKeepsASiteAwakeBehindNinetyLossyHops`.
The new tests of this bug were seen to fail without the fix.
