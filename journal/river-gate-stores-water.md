# A site that shuts only a river gate had no trial and no permit (CL5)

**Found by** a tester of the control law. Such a site had the class `never`, stored 2.5 m, never handed over in 60 mm/h, and flooded 68 to 135 m3. With a small chamber its gate made up to 21 reversals an hour.

**Cause.** `takes_grants()` stood for two things: that a flow counts against an allocation, and that a site can hold water. A gate to the river is the second without the first.

**Fix.** `SiteConfig::can_store()` is the second. The trials, safe depths, revoking rain, storage classes and handovers use it, and wear counts for river gates too.
The same mistake was in the trials of every site with both kinds of gate: they left the river gate to the model, although control shuts it.

Leaving such gates to the model would have been shorter, and would have given up their saving. The reproducer's site now stores to 1.52 m under a permit, floods nothing, and spills 6,672 m3 for 6,794.

**Test.** `test_a_site_that_only_shuts_a_river_gate_is_tried_and_revoked`, with chambers of 60 and 600 m2.
