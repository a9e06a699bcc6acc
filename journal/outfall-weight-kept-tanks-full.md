# A heavy outfall weight kept the tanks upstream from draining

**Found by** the independent test of studies. With a weight of 20, two tanks still stood at 1.05 m after 240 h.

**Cause.** The weight multiplies the pressure that a branch obeys. The branch reports its demand at the parent's eight pressures, and with a large factor the whole
fall of that demand lies between the first two. The parent interpolates, and settles at a small pressure at which the branch releases nothing.

**Failed attempt.** Applying the factor only in a declared storm. With noisy gauges on a wide tank, the storm never ended.

**Fix.** A site applies only so much of its factor that it releases what its parent interpolates, and passes that pressure upstream.

**Test.** `test_a_heavy_outfall_weight_or_a_slow_gate_does_no_harm`. Weights of 20, 100 and 1,000 added 1,774 to 5,720 m3 of final storage, and now do no harm.
