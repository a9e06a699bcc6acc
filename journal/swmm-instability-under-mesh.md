# EPA SWMM lost water under `mesh`

**Found by** the case `gate-seizes-in-dry-weather`. The level below a drowned gate swung by 0.3 m, its site read a cloudburst, and P4 broke.
SWMM lost up to a tenth of the water, which was missing from the spill, and the verdict still said "Harm: none".

**Cause.** SWMM solves a step by fixed-point iteration, and accepts the last iterate whether or not it has converged. A drowned orifice
between small nodes makes it diverge unless the step is short. `VARIABLE_STEP` considers only conduits and the rate at which levels change.

The case under `mesh` at 18d5ffc. A range is over the radio seeds 52001 to 52004, and a single figure is of the first.

| variant | continuity error | river spill, m3 | CPU, s |
| --- | ---: | ---: | ---: |
| the model's step of 2 s | 6.6 to 9.6% | 9,138 to 10,077 | 13 |
| `VARIABLE_STEP 0.75` | 6.7% | 10,046 | 13 |
| `MAX_TRIALS 30` | 5.0% | 10,347 | 15 |
| 1 s | 1.2% | 11,351 | 23 |
| 0.5 s | -0.4% | 11,776 | 43 |
| **2 s, halved after an unconverged step, down to 0.5 s** | -0.3 to -0.5% | 11,703 to 11,795 | 17 |
| the same, down to 0.25 s | -0.3% | 11,756 | 20 |
| 5 s | 13.5% | 8,125 | 6 |
| 5 s, halved down to 0.5 s | -0.2% | 11,731 | 12 |

Two changes to the cloudburst detector were tried first, and did not keep P4.

**Fix.** `StepLimiter`, under every policy. P4 holds with all four seeds. Some steps still do not converge at 0.5 s, and SWMM has other
errors too, so beyond 2% the summary calls its volumes unreliable and the verdict is at best `undecided`.

**Tests.** The case, whose verdict is `undecided` without the limiter, and `test_a_run_with_a_large_continuity_error_is_not_presented_as_good`.

**Cost.** A third more time on this case, and 4% on 5 h of Lindmere's `cloudburst` under `passive`. A model that never converges runs at 0.5 s.

**A regression.** The independent test of this fix found that EPA's `extran7` lost 17% of its water. Its pump has a stepped curve, so it converges at no step, and SWMM itself loses water there at 0.5 s.
The limiter now acts only in a city with a gate. The model of `test_a_stepped_pump_at_a_surcharged_manhole_loses_no_water` lost 30%.
That fix had two faults; see `swmm-steps-of-passive.md`.
