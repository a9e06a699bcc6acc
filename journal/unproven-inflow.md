# The governor backed releases with inflow that was not there

**Found by** the fault search. Each seed released more than its holding and its exempt flow, and is now a regression test.

| seed | cause | fix | test |
| --- | --- | --- | --- |
| 60050062 | the search for the connected pool ended at a siphon, and found 143 of 261 m3. The site took itself for nearly full. The gauge's drift played no part | the search goes by the level to which a node drains, not by its invert | `P4TheConnectedPoolGoesOnBehindASiphon` |
| 60050598 | a repaired gauge rose by 0.22 m in a tank of 286 m2, which counted as 0.9 m3/s of inflow | the start of a rise that twice the inflow cannot explain is not metered | `P4TheStepOfARepairedGaugeIsNoInflow` |
| `--devices` 64001359 | the fall of a chamber's level is an upper estimate of the release, but also entered the exempt flow | it adds only to the excess | `P4ADrawdownAddsToTheExcessAndBacksNoRelease` |

**Cost.** A true sudden surge backs a release 20 s later. Openings for the flood level do not wait.
In `steep-gates-drain-too-far`, the known overflow of stored water now shows on SWMM, with 18 m3, and is an expected failure. On the native plant it showed with 4 of 10 radio seeds before, and 1 after.

[Three later failures](unproven-exemptions.md) had other causes.
