# After an incomplete `apply` that adds a rain gauge, a site is not revoked in a cloudburst (TT1)

**Found by** a tester, at c8044460. Severity: high. Source paths are under `src/`.

**Promises.** CTL14; DEP4 ("that state is safe").

**How it shows.** R6 is covered by the gauge at N7, both before and after a third gauge is mapped at R2. R6 is down during that `apply`,
which exits 1, and R6 then returns in mode `mesh`. In rain of 6 mm/h, 72 mm/h fall at N7 for 15 minutes. N7 logs `revoked_by_rain` after 39 s.
R6 logs no revocation at all. If `apply` is repeated first, R6 is revoked after 36 s. The PLCs' levels are fixed, so no flooding was measured.

**Cause.** A gauge's zone is its index in a sorted list (`model/commissioning/rain_plan.cpp:57`), so N7 goes from zone 1 to zone 2, and R6's
old `covering_zones` names other gauges. The planner does not keep installed zones, a rain map has no version, and the rollout orders only
shares (`operations/deployment/rollout_order.cpp:47`). By the code, removing a gauge or making its site `local` renumbers zones too, and a
complete `apply` has the same state for as long as a site waits for its prerequisites.

**Fix.** The planner renumbers the zones after commissioning (`keep_installed_zones`). A gauge keeps its installed zone. A new one takes a zone that no installed file names, or with over 32 gauges shares that of its planned neighbour.
A site with the old file then misses only the new gauge, as before the change.

A version in each rain map was the alternative. It costs a byte in every frame, and sites with different versions would ignore each other's gauges for the whole rollout.

**Cost.** With over 32 gauges, a site may be covered by more gauges than a new commissioning would give it.

**Tests.** `RainGauges.AddingOneChangesTheZoneOfNoOther`, and `RainPlan.AnAddedGaugeMovesNoOtherEvenIfZonesAreShared`.
The new tests of this bug were seen to fail without the fix.
