# On SWMM, LID units and RDII forgot the warm-up

**Found by.** The independent test of studies.

**How it showed.** Rain barrels that had emptied in the warm-up drained again after it: 2,928 m3 of inflow, against 1,728 natively. With an initial abstraction of
RDII, river spill was 4,966 m3 against 2,820.

**Cause.** A hot start file joins the two phases, and it holds neither state.

**Fix.** The storm's input has the abstraction that remains after the warm-up's recovery. A LID unit's layers cannot be expressed as one initial
saturation, so a warm-up is refused for a unit that starts wet.

**Tests.** `test_the_initial_abstraction_recovers_in_the_warm_up`, `test_a_warm_up_is_refused_for_a_lid_unit_that_starts_wet`.
