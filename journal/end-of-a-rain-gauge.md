# Far from a dead gauge, a permit outlasts its 4 minutes

**Status.** Open (CL12). A fix was tried and not kept.

**Found by** a tester. With 30% loss and 5 s hops, a permit ended 615 to 840 s after its only gauge had died 20 hops away.

**Cause.** Each hop gives a rain map a new age, and the empty map that ends it is sent once. Each lost one adds up to 58 s.

**Tried.** A zone that becomes unknown starts a wave in both directions, as a revocation does, and an empty map is repeated for 58 s. The permit then ended after 420 s, within the script's bound of 503 s.

**Why it was not kept.** Gauges also become unknown when the mesh rests, so the change moves the radio's timing in runs without a fault. Two tests then failed, through bugs that depend on that timing:

| test | failure |
| --- | --- |
| `test_a_regulator_that_pump_runs_fill_adds_no_river_spill` | Up to 36 m3 of dry-weather overflow. |
| `FaultSearch.OffsetsHideTheWholeHeadLossOfAShallowFlow` | An open gate released 319 L/s against a holding of 191, at a depth of 0.28 m with gauges off by up to 5 cm. |

**Next.** Start those waves only while the mesh is awake, or fix the two bugs first.
