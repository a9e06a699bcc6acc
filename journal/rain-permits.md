# Rain permits: which rule, and what it replaced

**Status.** Partly replaced. Permits remain, but [graded-revocations](graded-revocations.md) replaced the level, the thresholds and the times.

## Problem

At 839d36b the storage trial kept 2 of Lindmere's 960 actuators, and the default cut its six storms' spill by 1%. Storing without the trial floods streets in cloudbursts.
A prototype had shown that perfect gauges and one threshold for the city (12 mm/h over 5 minutes, for 20 minutes) win back most of the saving on real rain, but only 3% of `cells`.

## Method

Every figure is one run of the real protocol, with buckets of 0.2 mm and the lossy radio. Sixteen generated cities (seeds 4100 to 4115, of 100 or 240 sites, one of each family) and Lindmere were used for tuning.

| set | rain | `passive` |
| --- | --- | --- |
| floods | 12 of Bellinge's 16 most intense events in each city, scaled whole to 69 or 80 mm/h over 20 minutes: uniform, moving, and growing in place | floods 438,213 m3 |
| events | all 179 events over 4 mm of 2011 to 2013, each by itself in one city | spills 392,157 m3; unrestricted storage saves 74.8% |
| ramps | 12 mm of light rain, and then a rise to 80 or 90 mm/h over 15 or 25 minutes | floods 70,489 m3 |
| six | Lindmere's six storms | spills 1,365,184 m3 |

Flooding is what is added, by node, as a part of `passive`'s. Isolated events overstate the saving, and scaling an event scales its precursors, which flatters rules that remember them.

## Each defence by itself, without permits

| step, each on top of the last | six, m3 | 48 generated storms; `passive` 651,922 |
| --- | --: | --: |
| unrestricted storage at 839d36b | 763,769 | 385,948 |
| no cloudburst reserve | 759,056 | 385,728 |
| wells store to their limit, not to 55% | 646,993 | 349,534 |
| a gate keeps no volume for a run of each pump upstream | 586,481 | 328,002 |

| not adopted, each by itself | 48 generated storms |
| --- | --: |
| no limit at the crown of a plain manhole | 328,002 |
| no limit for the surge of a pump's start | 326,471 |
| none of the exclusions from the trial run | 325,107 |
| a freeboard of 0.1 m, not 0.3 | 328,002 |

So two limits on depth cost a fifth of the saving, and the reserve and the exclusions almost nothing. The reserve went because it was 17 constants, two exemptions from P4, and the cause of its failures without a fault.
Under permits, restoring the wells' limit or the pumps' volume leaves the added flooding as it is (1.08% and 1.11%, against 1.09%).

**Cost.** With unrestricted storage, `steep-gates-drain-too-far` adds dry-weather overflow with 5 of 12 radio seeds, up to 112 m3; before, 3 of 12, up to 2 m3. At the defaults none of 12 seeds did at first; after later changes its own seed adds 0.5 m3.
The case `cloudburst-floods-streets` now needs permits.

## The rule

`I` is the intensity through a filter of the time given. "Near" is the gauges of the site's district.

| revoked at | for | floods | events saved | six, m3 |
| --- | --- | --: | --: | --: |
| never | | 20.9% | 74.8% | 586,481 |
| I(120 s) of 12 mm/h, anywhere | 20 minutes | 0.83% | | 1,146,902 |
| the same, near | 10 minutes | 1.13% | 62.2% | 921,187 |
| the same | 3 minutes | 1.54% | 65.8% | |
| I(120 s) of 17 | 5 minutes | 2.14% | 70.9% | |
| I(240 s) of 17 | 5 minutes | 3.06% | 71.7% | |
| I(120 s) of 17 | 25 minutes | 1.18% | 63.9% | |
| I(60 s) of 20 | 5 minutes | 1.66% | 69.7% | |
| I(60 s) of 20 | 4 minutes times the cube of the excess, up to 1 h | 1.09% | 65.5% | |
| the same | for good | 0.29% | | |
| I(60 s) plus its rise over I(300 s), of 30 | 10 minutes | 1.30% | 67.3% | |
| the same | 150 s, doubling with each level, up to 2 h | 0.75% | 60.8% | 683,332 |
| the same, of 25 | 75 s, likewise | 0.75% | 60.5% | 740,243 |
| the same, of 20 | 60 s, times 1.8 with each level | 0.87% | 53.0% | 856,513 |

On real rain all of these lie near one line: a tenth of a percent of flooding costs about one point of saving.
The rise is what separates the smooth synthetic storms, which peak at 31 mm/h and flood nothing, from real bursts. 25 beats 30 on the ramps (1.36% against 2.12%) at no cost on real rain.
Those ramps still miss 1%: they are a 30-year peak on full storage.

## One event had set the line

The first choice was the limit of 2 h. On new cities under the record's 8 most intense storms it then added 0.04%, not 0.75%. By event, 72% of the tuning set's flooding came from the 15th storm,
which scaling by 2.2 to 2.5 takes past 200 mm/h for 5 minutes. Less scaled storms allow a shorter revocation:

| revoked at 25, for 75 s, doubling up to | the 8 most intense | 14 | all 16 | events saved |
| --- | --: | --: | --: | --: |
| 2 h | 0.03% | 0.27% | 0.75% | 60.5% |
| **30 minutes** | **0.07%** | **0.76%** | **1.12%** | **66.2%** |
| 15 minutes | 0.19% | 0.87% | 1.20% | 67.7% |
| 20 minutes, from 30 mm/h | 0.23% | 1.03% | 1.31% | 68.5% |

So the choice meets 1% on the 14 most intense storms, and misses it once the 15th is included. 2 h would meet that too, for 6 points of saving.

## What did not help

| idea | floods | events saved |
| --- | --: | --: |
| reference: I(60 s) of 20, cube, up to 30 minutes | 1.26% | 67.0% |
| a threshold for each site of 0.4 of its flood rain | 1.32% | 68.0% |
| regulators aim 60% lower; 95% lower | 1.27%; 1.33% | 67.1%; 67.1% |
| filling the interceptor first (against 1.08% and 63.4%) | 1.05% | 63.2% |
| staying revoked down to a lower level (against 1.09% and 65.5%) | 0.98% | 62.3% |
| three nearest gauges, not one (likewise) | 1.07% | 65.1% |

A threshold for each site stays only as a floor for weak sewers. Trials at several intensities were not built: the flood rains of these cities lie within 30 to 80 mm/h, and gave no gain.

**Why.** In the worst storm, 5 mm fell two hours before a burst of 200 mm/h. `mesh` still held the 1,900 m3 that `passive` had spilled, the gauges gave 7 minutes, and 1,046 m3 of it reached the streets.
What is added is a part of what was saved, so only a longer warning or a forecast moves the line.

**Wrong guesses.** That sites which pass the trial need no revocation: left alone they added 2.31%, against 1.13%, since these storms exceed the design storm. They are now revoked from 45 mm/h, which costs 0.01 points against 30.
That the gates of the trunks do the harm: regulators alone add 1.03%, trunk gates alone 0.68% and wells alone 0.29%. A regulator's pool lies under its crest, and cannot be dumped.

## The runoff as a second line

With a third of the gauges, 48 smooth `extreme` storms added 500 m3, and 10 m3 once a runoff of 0.4 of the flood flow also revoked. Real bursts are too fast for it: with no gauge at all they add 6.25%.
On the six storms, 0.4 costs 10,500 m3 and 0.55 costs 900, so it is 0.5.

## Dry weather

With all sites back in control, `--go-live` found the gate moves and pump starts that the trial had hidden. A dry gauge now lets a site drain and no more, so it rests as the city's own operation.
That also answers a blocked gauge, which looks dry.

## Transport

| option | verdict |
| --- | --- |
| two maxima, of the district and the city | A gauge's catchment crosses districts, so some districts have no gauge in their subtree. |
| a permit bit for each site or district | Grows with the city, and needs an issuer. |
| one store of the last minute's maxima, with no state for each branch | A fall would take 45 s a hop. |
| **a map of 32 zones, kept for each of four branches** | 16 bytes in each frame of downstream state, and 250 bytes of RAM. |

The expiry of 4 minutes was not varied. With it, bursts of 30 s keep 90% of the saving.

## Islands

The prototype let a site without an overflow be an island's root only with every branch's report, since the forecast summed them. With the forecast gone, one report is enough.

## What the independent test found

| fault | cause | fix |
| --- | --- | --- |
| A crash of 5 s in a revocation added 269 m3 of flooding. | Its end was only in RAM. | The site logs its permit, and restores it. |
| A power dip just after a shower kept 1% of the saving. | A rebooted gauge reported hours of dry weather that it had not seen. | A level for "no tip since the boot". Counting that as wet would have moved gates after every reboot on a dry day. |
| With its gauges at sites in mode `local`, a town stored nothing and `check` was silent. | Such sites send no frames. | They end a gauge's cover. |
| 7 pump starts in an hour, in 1 of 76 runs. | Probably revocations of 75 s, which pass a pump back and forth. | See [islands](islands.md). |

## What followed

The level, the thresholds and the times above were replaced: see [graded revocations](graded-revocations.md), which also traces the storm of 26 June.
[Islands](islands.md) has the dead controllers and the seventh pump start.

## Left to try

- A gauge or a forecast outside the city, and a season in which revocations last longer. Both move the line above.
- A gate below pumps at its limit alternates between `mesh` and the guard's full opening every few minutes in `heavy`. It stays within the limits on wear.
