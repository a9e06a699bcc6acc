# An open gate flooded its manhole

**Found by** a `suspect_sensor` alarm on Astlingen with a gate on conduit C18. The true depth at J13 swung between 0.4 and 2 m from one
sample to the next, and 1,264 m3 flooded under `passive`. On SWMM nothing floods there.

**Cause.** The gate leaves its manhole 1.2 m2 of surface. Links see the depth extrapolated by one step, and at 2.5 s that overshoots so far
that the flow stops and starts. The rule for the step looked only at conduits.

**Fix.** The step is also at most three time constants of the level behind each side orifice. No step changes in two cities of each
generated family or in `tests/cases`. Of the 30 public models only `beta` gets a shorter one. Limiting the extrapolation to half the
depth was tried first, and still flooded 428 m3.

**Test.** `test_an_open_gate_does_not_flood_a_manhole_that_has_no_other_link`.

**Cost.** Such a model takes up to five times as many steps.

**A regression.** The shorter step made the joint below another gate oscillate; see `sealed-joint-oscillation.md`.
