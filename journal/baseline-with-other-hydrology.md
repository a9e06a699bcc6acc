# `harm` accepted a baseline with three times the inflow

**Found by** the independent test of studies, with other factors in `[PATTERNS]`.

**Cause.** `checksums.forcing` covered the rain and the inflows' averages, but not what turns them into flow.

**Fix.** It also covers the rows of the model's hydrology and pattern sections, its start and the warm-up. Comparing `inflow_ml` instead would refuse
valid pairs, since backflow from a river depends on the policy. The pipes and structures may still differ, so that a design can be judged against today's network.

**Test.** `test_a_baseline_with_another_pattern_or_warm_up_is_refused`.
