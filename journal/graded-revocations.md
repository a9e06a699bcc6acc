# Graded revocations, and a flood ratio for each site

## Problem

Under [the first rule](rain-permits.md), Lindmere's 2014 saved 44.9% against a target of 50%. Run singly, its 40 events over 5 mm saved 44.6% at the defaults and 66.1% with unrestricted storage.
Twelve events held the whole gap, and seven of them never passed 26 mm/h over 5 minutes. One minute of 24 mm/h in steady rain cost 40,000 m3.

The cause was the level. It counted a rise twice, a tip adds a ripple of 12 mm/h, and a district takes the highest of up to eight gauges, whose tips differ in phase.
So that minute read as 40 mm/h, and revoked for 10 minutes. Open gates and running pumps empty the storage in about five.

**Wrong guess.** The first tuning had found that all rules lie on one line. It measured the saving on small towns with two gauges, where most events are too light to tell rules apart,
and the flooding on a set that one storm of over 200 mm/h dominated.

## Method

The sets `floods`, `events`, `ramps` and `six` are those of the first rule. `floods` is given for the record's 8 and 14 most intense storms. Three sets are new.

| set | rain | `passive` |
| --- | --- | --- |
| eight | eight of those twelve events, on Lindmere | spills 1,260,008 m3; the first rule saves 31.7% |
| natural | the 12 most intense events, unscaled, in the 16 cities | floods 20,299 m3; unrestricted storage adds 17% |
| June | 26 June 2014 on Lindmere, on wet ground and scaled by 1 to 1.09, 8 times. An hour of 10 mm/h steps to 55 | floods 19,276 m3 |

So Lindmere's 2014 took part in choosing this rule. Its other years did not.

A lumped model of one reservoir screened 30,000 random rules over the 12.6 years: two filters, a threshold, and a time that grows with the level. Its frontier lay 6 to 15 points of saving
above the first rule. Nearly every rule on it had a low threshold, a first revocation of 30 to 60 s, and a slow growth. A gate needs 2 minutes to open, so such a rule releases a part of the water for a weak sign.
The model overstated the cost of a revocation by half, so it only proposed the rules below.

## One threshold for all sites

| level | from, mm/h | for | doubling each, mm/h | floods, 8 | 14 | events | eight |
| --- | --: | --: | --: | --: | --: | --: | --: |
| I(60 s) plus its rise: the first rule | 25 | 75 s | 5 | 0.07% | 0.82% | 66.1% | 31.7% |
| the same | 25 | 75 s | 12 | 0.27% | 0.87% | 67.7% | |
| the same | 25 | 40 s | 15 | 0.35% | 1.34% | 69.9% | |
| I(60 s) | 20 | 60 s | 15 | 0.53% | 1.94% | 71.2% | 56.4% |
| I(60 s) | 20 | 60 s | 8 | 0.45% | 1.37% | 70.1% | |
| I(60 s) | 25 | 90 s | 12 | 0.80% | 2.83% | 73.4% | 57.3% |
| I(60 s) | 15 | 40 s | 12 | 0.17% | 1.11% | 65.2% | |
| I(30 s) | 25 | 45 s | 12 | 0.25% | 1.40% | 70.0% | |
| I(60 s) plus I(30 minutes) | 20 | 40 s | 12 | 0.08% | 0.98% | 64.8% | |
| the rate between two tips | 15 | 30 s | a power of 1.8 | 0.30% | 1.60% | 70.5% | |

**Wrong guess.** The rate between two tips has no ripple, so I expected it to win. It needs a second tip, and those 10 to 20 s cost more than the ripple does. It remains only for the part of a tip over 0.2 mm:
with a bucket of 1 mm, a town in 3 mm/h had kept a tenth of its saving.

## A threshold for each site

The flood rain of a site's route had given no gain. It says which street floods first, and not whose water adds to that. One more run of the design storm does: all storage is full, and is released 3 minutes after the onset.

| flood ratio at these parts of the volume | 50% | 60% | 70% | 80% | 90% | 100% |
| --- | --: | --: | --: | --: | --: | --: |
| Lindmere, 55 mm/h | 0 | 0 | 0 | 0 | 0.05 | 0.9 |
| Lindmere, 70 mm/h | 0 | 0.02 | 0.10 | 0.26 | 0.51 | 2.8 |

The storage trial fails 777 of these 780 sites, because it blames all storage upstream of a node alike.

| I(60 s) from 20 mm/h, for 40 s, doubling each 8 | floods, 8 | 14 | natural | June | eight |
| --- | --: | --: | --: | --: | --: |
| the first rule, for comparison | 0.07% | 0.82% | 0.16% | 11.5% | 31.7% |
| from 15 at a ratio of 0.2 | 0.28% | 1.33% | | 13.4% | 50.0% |
| from 15 at a ratio of 0.05 | | | | 5.7% | |
| from 15 at 0.2, and the aim halved at 0.05 | 0.28% | 1.34% | | 10.4% | 49.9% |
| from 15 at 0.2, and the aim halved at 0.02 | 0.28% | 1.28% | 0.13% | 10.5% | 50.0% |
| **from 15 at 0.05, and the aim halved at 0.05** | | | **0.11%** | **5.0%** | **48.0%** |
| the same, from 15 at 0.01 | | | 0.12% | 4.6% | 46.0% |
| the same, and from 10 at 0.2 | | | 0.11% | 6.4% | 44.5% |
| the choice, with [paced pumps](islands.md) | 0.25% | 1.15% | 0.11% | | 46.3% |

Filling the safe storage first costs no saving on `eight` and about half a point on `events`. It removes a fifth of June's added flooding, and halves that of the real 26 June, from 47 to 24 m3.
Halving the aim at 0.02 gained no more, and lost a quarter of a town's saving after a power dip.

**Wrong guess.** That sites with a ratio of 0 could wait for 50 mm/h. With the first rule's level that added 1.9% in the 14 storms, against 0.8%: beyond the design storm, all stored water floods something.

## Cost

The rule trades some flooding in extreme storms for the saving. The 8 most intense storms stay well under 1%, but the 14 most intense, some scaled by over 2, go from 0.8% to 1.2%.
The ramps go from 1.35% to 1.26%. Lindmere's six storms spill about 4% more, since their smooth peaks now pass 20 mm/h earlier. Commissioning runs one more storm.

## Not adopted

A gate that has used half of its limits waits before it takes over again. Dropping that wait gained 2 points on `eight`, but the sites then refilled between two cells, and 26 June added 55 m3 for 22.

## Left to try

- June still adds 5% to its flooding, and 4 of the 192 natural storms fail the verdict, by 3 to 8 m3. No gauge warns of such a step; only less storage or a forecast would help.
- A trial at a second intensity, to tell the tenth of the volume that floods at 55 mm/h from the rest.

## Result

With [the slack for gauge errors](slack-for-gauge-errors.md), Lindmere's 2014 saves 55.2% in unbroken months, and adds 52 m3 of flooding, for 44.9% and 208 m3.
On 20 cities that chose no constant, the saving went from 62.5% to 65.6%. Their 30- and 100-year storms add 0.33% and 0.36%, for 0.15% and 0.12%.
`one-sided` lost most: it spills 70,902 m3 for 56,951. Unrestricted storage misses its 600,000 m3 in the six storms by 8,862. An `approach_time_s` of 90 s won back 6,300, and was not tried on other cities.
