# Slack in P4 for gauges that are off by 5 cm

**Status.** The drowned gate is fixed ([hidden-flow](hidden-flow.md)), and so is seed 83201127 ([p4-at-a-boot-and-beside-an-order](p4-at-a-boot-and-beside-an-order.md)). The movable weir is still a known issue.

**Problem.** With `offset_m = [-0.05, 0.05]` and `warmup_h = 12`, P4 broke in 17 of 48 generated storms (16 cities, default settings). It also broke with no fault at
a [small gate](small-gate-without-a-grant.md), and in fault seed 52001408 after a drifting gauge was repaired.

## Causes and the changes tried

| | cause | change |
| --- | --- | --- |
| A | The law's full band was 0.29 m against the audit's 0.30 m, so a gauge that read high passed the inflow too early. | The band begins `kMaxGaugeErrorM` higher. |
| B | The governor spent 80% of the audit's volume tolerance, and a shallow flow that a low gauge understates took the rest. | It spends 40%, as the design review proposed. No other value was tried. |
| C | Offsets across a drowned gate feign an outflow, which counted as runoff and revoked permits. | The runoff uses the least outflow that the gauges' errors allow. |
| D | While a level was suspect the estimate stood still, and its last runoff went on expiring the permit. | An estimate older than a minute shows no runoff. |
| E | The table of an open gate's flow can be 0 where backwater raised the trial run's level. | The rated flow at the least possible head is a lower bound. |
| F | Seed 52001408: a gauge read up to 0.47 m low, so the governor booked no excess, and after the repair it spent a whole tolerance more. | A step of the level during a surplus spends the tolerance. |

## Measurements

One run of each of the 48 storms. `passive` spills 651,922 m3 without the warm-up. No variant added flooding in them.

| variant | storms that break P4, with offsets | spill with offsets, m3 | spill with true gauges, m3 |
| --- | ---: | ---: | ---: |
| before | 17 | 393,862 | 352,554 |
| A | 17 | 394,615 | |
| A, B | 14 | 396,538 | |
| A, C, E, F | 8 | 395,373 | |
| A, C to F | 4 | 394,947 | 353,483 |
| A, C, D, E | 4 | 395,924 | 350,634 |
| A to F | 3 | 396,238 | 355,848 |
| A to F, and backflow only from 12 cm of reverse head | 1 | 395,063 | |
| that, and a throttled gate metered at 10 cm of head or more | 2 | 393,363 | 355,379 |

With offsets the hardware trips about 300 times in every variant, against 0 with true gauges. No gate passed 12 reversals an hour.
B alone also fixes the small gate, but hides its cause. It does not fix seed 52001408, which F alone does.

**Wrong guess.** I expected A to fix most storms, as it did on Lindmere. Most failures were false revocations (C and D).

B added 2,295 m3 of river spill in one of three seeds of `idle-plant-dead-relay`, where the law otherwise adds at most 32 m3. F takes a surge for a step: under repeated
surges a gate ran 1,021 s in an hour, against a limit of 900 s. So A, C, D and E were kept.

## The storms that those left

They left 4 of the 48 storms, and 8 of 96 in 24 new cities. Each was traced.

| | cause | change |
| --- | --- | --- |
| G | Under an open gate, a gauge 4 cm low showed 24 L/s of a true 53. The flow grows with the square of the depth. | The depth counts 5 cm higher once it is above dry weather, or under a waiver. So it does for any gate that is clear of the water. |
| H | Offsets feigned a backflow through an open, drowned gate, which then counted as passing nothing while it passed 1,000 L/s. | Backflow begins at a reverse head of both errors and the noise. A gate loses at least 10 cm of head. |
| I | An off-line tank's table of outflows is 0, so its open gate was metered by the fall of a wide pool, which lags by minutes. | An open gate in a wet reach is metered by its rating, beyond the dry range or when the site is to store. |
| J | A gauge 5 cm high showed a level over the crest, where any release is backed. | The crest counts 5 cm higher for that. |
| K | The feigned outflow of a drowned gate stays in the estimate of the runoff for minutes after the gate has closed, but its error bound fell at once. | The bound passes the same filter. |
| L | A feigned outflow made a reach seem about to fill, which exempts its inflow. | That takes the least flow and the largest free volume. |

With all of them and [the pool table](pool-table.md), P4 held in all 240 storms: the 48, and 192 in 48 new cities, which were also used to find these causes.

### Rejected

| option | result |
| --- | --- |
| Every gate metered at the worst errors of both gauges | As good for P4, and 741,331 m3 in Lindmere's six storms against 740,449. But a movable weir passed under 77% of its share, and going live above an overflow of pump runs added 233 gate moves against 90. |
| Only 93% of that worst flow | The same two failures. |
| Learning negative offsets in `Calibration` | Not built. A clipped gauge shows no offset, and a run from an empty sewer looks like one. |

## Flooding

**Wrong guess.** The change of one seed from 19.6 to 20.6 m3 looked like scatter. At the defaults it is: 288 cloudbursts added 5,053 m3 before A, C, D and E, and 5,029 after.
But unrestricted storage has only the runoff to revoke it, and C blinds that at an open, drowned gate. These are the means of two or three radio seeds of 48 `extreme` storms, where `passive` floods 179,731 m3:

| runoff | revokes from, of the flood flow | flooding added, m3 | spill saved |
| --- | ---: | ---: | ---: |
| as read (before) | 0.5 | 1,340 | 17.1% |
| the same, with A | 0.5 | 1,340 | 17.1% |
| less the worst error (C) | 0.5 | 1,680 | 17.0% |
| less only its filtered value | 0.5 | 2,420 | 17.2% |
| C and K, with the error limited to the local inflow | 0.5 | 2,120 | 17.1% |
| the same | 0.4 | 980 | 16.2% |
| C and K | 0.4 | 1,300 | 16.1% |
| as read, but at most twice what C and K leave | 0.5 | 1,610 | 16.9% |
| **the same** | **0.45** | **1,010** | **16.3%** |

The limit to the local inflow is unsound: a branch's feigned runoff is cancelled by a negative local inflow, which the site's own error then hides (`--gauge-offsets` seed 61000480).
A threshold of 0.4 raised the flooding of `old-town/60/940016` from 13 to 17 m3 over 8 seeds. With the last row, `offline-tanks/60/60020` floods less than before.

## A plain limiter

The governor spent 80% of the audit's volume tolerance. With true gauges, on the variant that meters every gate at the worst errors:

| part spent | Lindmere's six storms, m3 | 48 generated storms, m3 | gate moves in those |
| ---: | ---: | ---: | ---: |
| 80% | 741,331 | 356,008 | 143,008 |
| 40% | 740,309 | 357,813 | 141,044 |
| none | 751,038 | 355,914 | 143,238 |

No run broke P4 or a limit on wear. Spending none costs Lindmere 1.3%, and would delete the governor's account of surges. It was not run in dry weather, where open gates pass the pulses
of pumps on that tolerance, nor against B's failure. The governor stays until it has been.

It now spends 60%. The parts from 40 to 80% measure alike above, so the tests that are pinned to a seed decided, which is chance as much as merit:

| part spent | a shower keeps, of the saving (at least 70%) | `gate-seizes-in-dry-weather` | `old-town/60/940016`, mean flooding of 8 seeds, m3 |
| --- | ---: | --- | ---: |
| 80%, before all of this | 70.9% | floods 3 m3 in 1 of 8 seeds | 12.9 |
| 80% | 68.8% | floods 5 m3 in 1 of 8, its own | 14.1 |
| 60% | 70.5% | passes | 14.3 |
| 40% | passes | passes | 16.0 |

At 60%, repeated surges ran a gate for 924 s in an hour, against 894 s before and a limit of 900 s. So a gate that has used half of its running time still spends 80% of the tolerance for a surge.

One seed of `940016` scatters from 10.5 to 17.4 m3 without any change, so its bound of 15 is now on that mean.

## Result and cost

With offsets, P4 held in the 48 storms and in 96 of 24 cities that no change had seen. It held in Lindmere's six storms with 3% of the gauges 5 cm high.
At the defaults those six spill 772,939 m3. **Unrestricted storage misses its target of 600,000 m3**:

| variant | unrestricted, m3 |
| --- | ---: |
| before | 590,954 |
| as shipped | 608,862 |
| without A | 600,436 |
| without I and the least head of H | 606,883 |
| the runoff revokes from 0.5 | 600,967 |
| from 0.5, and at most four times what C and K leave | 599,703 |
| from 0.55 | 589,768 |

A higher threshold floods more; see above. Plan: set it for each site from its flood ratio.

## Why the hardware trips

A gauge that reads low by more than its dry-weather depth is clipped at 0, most often one below an idle pump. After 5 minutes the site takes it for a [drift](drifting-sensors.md), raises `suspect_sensor`
and ends its heartbeat. That is the intended fail-safe, since a gauge that is low by a metre reads the same. It costs about 6 of the 46 points of saving.

## Open

- Such a site reports no release, so the site below takes the water that drains from it for runoff, and can hand over with no cause that the audit accepts. That was 1 of 240 storms in three earlier variants.
  Plan: a flag in the branch's report, with which the runoff cannot expire a permit. Its effect on flooding needs measuring.
- An open gate whose gauge reads the dry-weather depth is taken at its word, or it would close on dry days. `--gauge-offsets` seed 63000572, 1 of 1,500 on an earlier variant, failed at a shallow flow and was not traced. Plan: apply G whenever a covering rain gauge is wet.
- A movable weir is metered as read. Plan: meter it by continuity, which needs no absolute level.

## Light rain, and the cost of the worst case

6,000 fault seeds with offsets broke no true flow, but 2 of 460 fault-free storms did, both in light rain. In `mixed/60/901047/small` a free orifice had 0.28 m of head, so 5 cm hid a tenth of its flow.
In `lowland-town/60/901297/small` an open gate's gauge read its dry-weather depth at twice its share. With every offset at plus or minus 4.95 cm, 3 of 345 storms failed, all of the second kind.

| option | both cases | what else changed |
| --- | --- | --- |
| every gate metered at the worst errors of both gauges | pass | A weir passes 77% of its share. `standard/30/8301/small` adds 344 m3 of dry-weather overflow. |
| that only as a deduction from the allocation | pass | A drowned gate closes in a cloudburst: `old-town/60/940016` trips a float in 10 of 16 seeds, for 1. |
| the site's own error at every gate | pass | `variable-pumps/60/63008` overflows after a radio failure in 5 of 12 seeds, for 1. `series-pumps/30/7` trips floats in 4 of 24, for none. |
| a demand that covers the worst flow | pass | No fewer gate moves, which was its purpose. |
| **the own error at a free outlet, and the shallow flow 5 cm higher, both only in a declared storm** | pass | Nothing beyond the scatter. |

Seed 71100113 had an open, drowned gate whose offsets hid all of its head loss, at a depth where backwater had flattened the commissioned table. A higher demand did not raise its grant.
The branches' releases, less the fill rate, now bound that flow from below in a storm.

**Wrong guess.** That an overestimate of the flow is the safe side. It is for P4, but a site that passes less than it believes fills up, and then overflows or surges.
So a movable weir, and a throttled, drowned gate with two opposite errors, stay open as bugs. It needs the difference of the two offsets, which a site could learn whenever its gate is open and no water flows.

## 11,600 new seeds

On ceeb701e, with `--gauge-offsets`: 2,300 plain seeds, 2,400 of `--rain-gauges`, 1,900 of `--races` and 2,500 of `--islands`, all with `--storage-trial`, and 2,500 without it. They start at 83000000 in steps of 100,000.
P4 broke in one, 83201127, where [a reboot forgot a pump's excess](plans-for-open-bugs.md#p4). Four more broke true flows at a gauge that a fault had put off by over 5 cm.
In 83001007 and 83401047 the checker called an override wrongly refused. Both came while the plant was paused after the historian had lost or rolled back its disk, so it probably could not have caught up; that was not traced.
