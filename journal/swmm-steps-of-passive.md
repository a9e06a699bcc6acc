# On SWMM, `passive` took other steps than `mesh`

**Found by** the independent test of studies. `passive` spilled 157 m3 and `local`, which moves nothing, 70. A stepped pump lost 30% of the water under `mesh`.

**Cause.** The step limiter looked for a gate among the driven links, and `passive` has none. The pump's test ran only `passive`, which hid the second fault.

**Fix.** The limiter depends on the city alone. A city with a gate and a stepped pump at a junction runs under `SLOT`. Stand-alone SWMM loses 0.1% of
`extran7` at 1 s, 12% at 0.8 s and 17% at 0.5 s, and under `SLOT` 0.02% at 0.5 s. Limiting the step only for a gate's own nodes would fail whenever both are active.

**Tests.** `test_passive_and_local_take_the_same_steps_at_a_drowned_gate`, `test_a_stepped_pump_at_a_surcharged_manhole_loses_no_water`.

**Cost.** Such a city has another surcharge method than its author chose, under every policy.
