# Harm behind pinned seeds

## Problem

Each small change of the law failed three to eight regression storms, and each time others. Moving a rain gauge was enough, even under unrestricted storage, since its records change the radio's traffic.
Run with more radio seeds, the unchanged law failed those same tests in a part of them. So they had passed by their seed, and each hid a fault.

| storm | harm before, by seeds | outcome |
| --- | --- | --- |
| `idle-plant-dead-relay`, unrestricted | 1,000 to 2,000 m3 of spill in 4 of 24 | fixed, below |
| `variable-pumps/60/63008`, a radio failure after the storm | up to 200 m3 in dry weather in 2 of 24; in 19 of 36 after an unrelated change | fixed, below |
| `series-gates/60/1041`, 90% loss, unrestricted | over its bound of 20 m3 in 44 of 96, with a mean of 29 | judged by the mean of 12 seeds |
| `old-town/60/830016`, a delayed step without permits | 7 to 12 m3 of flooding in 4 of 12 | an expected failure over 12 seeds |
| `steep-gates-drain-too-far` | dry-weather overflow in 10 of 24 unrestricted, and in 2 of 24 at the defaults; on SWMM in 1 of 12 | judged by the median of 9 seeds. It is now 9 and 1 of 24, and on SWMM 3 of 12, all three among the first five |

## A full tank hunted until it was handed over

A tank of 2,400 m2 passed its inflow at its limit. The gate made either about 6 reversals an hour or 10, at which the site hands over and the whole tank empties into the river.
The ceiling of the level fell with each reversal, to leave room for surges. But P4 lets a full site release only its inflow, so the level could not follow. The gate opened for the lower ceiling, the governor closed it, and that lowered the ceiling again.

| variant | of 48 seeds, those that reach 10 reversals |
| --- | --: |
| before | 12 |
| the handover waits until a closing is needed | the same spill in 5 of 24, for 4 |
| an opening adds at most 3% | 6 |
| the ceiling does not fall | 2 |
| nor does the aim of an opening | 0, but 2 float trips in 432 generated storms, for none |
| **both fall only by the height of a surge in the chamber** | 2 |

On Lindmere and 48 generated storms, none of these moves the spill beyond the scatter. Nor did seven other changes of the floor, the ceiling and the closing step.

## Open gates ignored their shares

Open gates tolerate the volume of the pump runs upstream, so that they stand still on dry days. After a radio failure two regulators spent that tolerance on stored water, and sent 301 L/s to a plant of 223 for an hour.
Dry days are now spent [at rest](../docs/rest.md), so the local rule tolerates no pulse. That took the storm from 19 of 36 seeds to 1, with 16 m3.

## Not fixed

In both traced runs of `steep-gates-drain-too-far`, a district is still full 5 h after the rain. Wells fill with sewage and start, their runs pass through the full gates below, and a regulator of 0.9 m overflows.
A reserve for those runs [was tried](dry-weather-surges.md). In `830016` a gate that is nearly shut meets the surge, and the runoff revokes too late. Letting gauges revoke under `rain_permits = false` would hide that, and not fix it for a city without gauges.

## Unrestricted storage and its 600,000 m3

Lindmere's six storms scatter by 4,000 m3 with the radio seed, around 603,000. Single runs of 597,018 (`horizon_s = 2400`) and 600,543 (`approach_time_s = 90`) did not repeat when combined, and gained nothing at the defaults.
A higher runoff threshold for wells alone (0.6) or gates alone (0.55) gained under 3,000 m3 each, and doubled the flooding of extreme storms. A shorter revocation or a slower filter gained nothing. No constant was changed.
