# Islands: where the saving goes, and why they overflowed in dry weather

## Problem

Under rain permits, 20 generated cities kept 67% of their saving with 10% of the controllers dead, and the cause was not traced.
A town with a dead inlet had once added 5,548 m3 of dry-weather overflow over some weeks, and that had no small case.

## Method

The saving is that of `benchmarks/failures.py --seeds 5001-5023`: 110,980 m3 without a fault. Dry-weather overflow was sought in the storm `heavy`, which fills all storage,
in cities of 60 sites over 20 to 26 h. Twenty days of real rain in 8 towns with a dead inlet cost three CPU minutes and found none. One heavy storm in 23 towns cost 25 s and found two.

## 10% dead

| each by itself | kept |
| --- | --: |
| before | 77.2% |
| any gauge of the island vouches, not only the covering ones | 77.2% |
| a site without a reporting branch never hands over | 80.6% |
| a permit never expires (unsafe, as a bound) | 88.9% |
| both of the last two | 94.4% |

So most of the loss is islands without a gauge: a city of 120 sites has four. Storing there was not adopted, since without a gauge real bursts add 6% of flooding
([rain permits](rain-permits.md)). The radio follows the pipes and the backhaul carries no coordination, so only more gauges help.

The rest was sites behind a relay that had lost its parent. They had no branch and so handed over, although that relay still sent them the island's rain.
Any live neighbour now keeps a site in control, which gave 79.6%.

**Wrong guess.** That the covering gauges were too few. With four gauges, they already cover every district.

## Dry-weather overflow behind a dead inlet

The commissioned flows add up to the plant's capacity, and no pressure comes from a dead inlet. So whatever a root releases beyond its flow overflows. Each trace had another cause.

| cause | city, and m3 | fix |
| --- | --- | --- |
| The root handed over for wear, and a dry permit let it take nothing over again. | `interceptor-gates/5115`: 36 | A site resumes unless it had come to rest or lost its permit. |
| The root then asked its branches for all that its open gate passes. | the same: 52 | It asks for the local rule's goal. |
| The root was an overflow without actuators. Its own pool did not fill, and the dry range capped its pressure. | `offline-tanks/5119`: 8, `5165`: 25 | It holds its branches to that goal too, with no cap. |
| The root had held nothing for 30 minutes and came to rest, while its branches still stored water. | `series-pumps/5164`: 430, `interceptor-gates/5322`: 904 | Its own pressure, or an inflow above its goal, keeps it from resting. |
| A small root filled, and passed its inflow. | `5322`: 23 | Under a dry permit it drains its own reach first. This is only reduced: 7 to 22 remain. |

| tried, on 69 cities | cities that overflow | m3 | verdict |
| --- | --: | --: | --- |
| before | 3 | 68 | |
| an overflow root is bound, with the cap | 1 | 14 | |
| no cap at any root | 1 | 28 | A root of 22 m3 under pumps held its branches at a sixth of the capacity for 10 h. So a root is bound only above its dry level. |
| an overflow root publishes no state, so that its branches follow the local rule | 0 | 0 | Keeps 94.8% of the saving, not 97.9%: its pressure makes room for a full district. |
| the same, but only after the rain | 2 of 4 hard ones | 70 | So the 0 above was luck. An uncontrolled tank was not in the commissioned flows, and only feedback sees that. |
| a margin of 15% on the local rule's goal, not 7.5% | no change in 23 | | |
| **the table above** | 0 | 0 | Measured before its last two rows were complete. |

Those cities chose the fixes. On 46 new ones, each with the inlet dead from 2 h before the peak, neither the old law nor the new one overflowed. A dead relay still adds 59 m3 in `offline-tanks/5165`.

## A standby controller at the inlet

In Lindmere's `one-sided`, `passive` spills 155,923 m3 and `mesh` 56,283.

| | spill, m3 | kept |
| --- | --: | --: |
| the inlet is dead throughout | 75,225 | 81.0% |
| it dies at the peak, and a controller with an empty disk replaces it after 120 s | 56,787 | 99.5% |

A cold standby therefore wins, and needs no new protocol: to its neighbours it is a reboot, which P4's rule 5 covers. The second row is the fault `disk_loss`.
**Not built:** the switch between two controllers on one PLC. Each must be sure that the other has stopped, or both would grant the inlet's capacity. The PLC's boot counter could be that lock.

## The model

The root of an island grants without a lease of its own, which `CASCADE` had always allowed, but there no sibling borrowed its share. `ISLAND` has one. With every grant of the root it passed 4 GB
after 141 s. With a root that only lends, it has 994,000 states and takes 7 s. It catches a root that keeps its loan, one that ignores its waiver, and one that forgets its loans when it rejoins.
A fourth mutant shows why a relay cannot lead an island by granting its share at once.

## After the change of the revocation rule

On fe6f14e0, with the inlet dead for a month of Bellinge's rain, six new towns (seeds 770001 to 770006) saved 20,798 of 21,879 m3 and added no dry-weather overflow or flooding.
In 23 towns under the storm `extreme`, a dead inlet, a dead relay, 10% dead and a power dip did no harm. So the gauges that an island no longer sees cost no flooding there.

## Where a gauge stands

A default gauge stood at the actuator with the most area of its own, which is anywhere in the tree. A site keeps its permit only while every relay to a gauge lives, so the site fewest hops from the catchment is better.

| 230 cities, seeds 6001 to 6230 | saved without a fault, m3 | 10% dead | 3% dead | the inlet dead |
| --- | --: | --: | --: | --: |
| the actuator with the most area | 980,661 | 80.5% | 97.5% | 92.5% |
| **the actuator fewest hops from the area** | 986,668 | 85.8% | 97.9% | 92.9% |

Any site, with or without an actuator, did no better on 46 cities. The flooding of extreme storms is unchanged (1.31%), and isolated real events save 68.1% for 69.0%.
With 46 cities the rows of 3% and of the inlet had moved by 4 points the other way, so a sample of 20 cannot decide a target.

## A small root that needs no permit (CT23)

**Found by** a review: `interceptor-gates/60/5322/heavy` with unrestricted storage and a dead inlet overflowed in dry weather with most radio seeds.

**Cause.** The rule that a root drains its own reach first applied only under a dry permit, so never at a root that needs none.

**Fix.** It also applies there, if the root has actuators, unless a gauge of the island reports rain. The first version included roots without any, and broke `InletTest.KeepsVolumeFreeForThePulsesOfPumps`.

| such a root drains first | of 12 radio seeds, those that overflow | mean, m3 |
| --- | --: | --: |
| never | 10 | 73 |
| if its gauges have been dry for hours; this island has none | 10 | 73 |
| **unless a gauge reports rain** | 0 | 0 |
| also in rain under 10 mm/h | 0 | 0 |

**Cost.** With unrestricted storage and a dead relay, `offline-tanks/60/5165/heavy` now overflows 13 to 34 m3 with each of four radio seeds; just before this change, one of them overflowed 12.
That was found afterwards and is not traced: `test_known_harm_behind_a_dead_relay`. The defaults do no harm there. A tester found the saving 1.7% lower over 107 towns with a dead inlet, and one town's spill between two storms at 2,124 m3 for 1,156 (BL5). In `benchmarks/failures.py --seeds 5001-5023`, the saving that is kept goes from 98.5 to 97.7% with a dead inlet, from 93.4 to 93.8% with a dead relay, and from 85.0 to 85.6% with 10% dead.
In 35 other cities with a dead inlet and unrestricted storage, neither law did harm. With either, one or two seeds of 5322 flood up to 4 m3.

**Test.** `test_an_island_with_a_small_root_adds_no_dry_weather_overflow`, which was the expected failure, and now allows no overflow.
