# Control flooded streets at the defaults (FD1, CT2)

**Found by** a review, on twelve synthetic towns under measured cloudbursts of 2 to 20 years. `mesh` added 1,612 m3 to `passive`'s 9,732, and 56% under other towns' rain.
The manual's 0.1 to 0.5% came from storms so large that `passive`'s flooding hid the rise.

**Cause.** The revocation came on time, but the water could not leave. A wet well empties only at its pumps' rate, a trunk pool needs 20 minutes, and a burst of
3 minutes floods the heads of the sewers before a gate has opened. The old flood ratio shared each node's flooding by volume, and blamed the wrong sites.

**Fix.** Commissioning lets full sites hand over in a cloudburst, and follows the differences of the link volumes from each site to the streets. A site that adds over 0.12 m3
for each m3 stored gives up volume, and is revoked from 15 mm/h. That limit falls until the whole city adds 0.03, which is also the limit of a site that no gauge revokes. The old ratio, and the lower aim that it gave a site, had no further effect and are deleted.
The audit used to bound a full depth by half of the limit. It now bounds a safe depth by the least depth at which an actuator holds water, from the model alone.

**Tests.** `test_a_step_under_permits_floods_no_street`, `test_a_step_neither_floods_nor_trips_a_float` and `RainPlan.TheStorageThatFloodsMost…` fail without the fix.
[Savings](../docs/savings.md) has the results.

**Cost.** The saving falls from 57.7% to 22.7% in those towns, from 55.4% to 48.6% in Lindmere's 2014, and from 63.3% to 17.5% in 20 generated towns, whose streets flood with any water that is in their pipes.
The default generated town of 60 sites stores nothing. Commissioning runs up to 16 more storms of 105 minutes. On EPA SWMM the worst single burst adds 1.1% over the twelve towns, and 0.7% on the native plant.

## What was tried

A first prototype measured these on the twelve towns, as added flooding and ordinary saving.

| variant | added | saved |
| --- | --: | --: |
| before | 16.6% | 57.7% |
| revocations of at least 20 minutes, from 15 mm/h at any gauge | 8.0% | 40.4% |
| revoked from 10 mm/h for 20 minutes | 0.2% | 7.1% |
| half of every volume | 3.6% | 36.9% |
| safe depths at a ratio of 0.25; 0.10; 0.06 | 1.8%; 0.73%; 0.65% | 42.3%; 32.0%; 27.0% |
| safe depths from the old ratio | 0.84%, but 4.5% under other towns' rain | 39.7% |

The rest used a faster screen: each town under the single cloudbursts of six towns (576 runs; `passive` floods 35,639 m3), and its first five ordinary storms, which save
about 2.7 points less than all ten. The other six pairings were kept for a final check. Halving the flooding costs about nine points, so the last column moves each row along that line to 0.77%.

| variant | added | worst pairing | saved | at 0.77% |
| --- | --: | --: | --: | --: |
| the prototype's trial: 2 mm/h until the onset, 6 rounds of at least 25% | 0.79% | 1.07% | 23.6% | 23.3% |
| at a ratio of 0.2 | 1.96% | 3.59% | 35.6% | 23.2% |
| a rise of 4 minutes; with a peak of 133 mm/h for 7 minutes | 0.94%; 0.83% | 1.51%; 1.20% | 25.6%; 24.0% | 23.0%; 23.0% |
| 15 mm/h for every site that floods at all; for those lowered; for none | 0.79%; 0.77%; 0.92% | 1.10%; 1.08%; 1.17% | 23.2%; 23.6%; 23.4% | 22.9%; 23.6%; 21.0% |
| a dry hour before the onset | 0.87% | 1.20% | 26.0% | 24.4% |
| a second burst of 3 minutes at 154 mm/h, and 0.1 for the first | 1.04% | 1.51% | 29.2% | 25.2% |
| the dry hour, and 12 rounds of at least 15% | 0.68% | 1.09% | 24.6% | 26.2% |
| the same at 0.05; at 0.08 | 0.47%; 0.92% | 0.74%; 1.86% | 21.9%; 28.5% | 28.5%; 26.1% |
| the same at 0.09 with the second burst | 0.98% | 1.84% | 28.4% | 25.2% |
| the same with 13 minutes of 98 mm/h, at 0.08; 6 minutes of 126 | 1.25%; 1.19% | 1.70%; 2.04% | 26.5%; 31.7% | 20.1%; 25.9% |
| the same with 10 minutes of 133 mm/h, at 0.12; 6 minutes of 108, at 0.04 | 0.59%; 5.69% | 1.18%; 8.57% | 21.0%; 42.6% | 24.5%; 16.1% |
| 24 rounds of at least 10%, after 1 mm/h, at 0.07 | 0.79% | 1.35% | 22.3% | 22.0% |
| up to 0.12, but at most 3.5% of `passive`'s flooding in the trial | 0.44% | 0.71% | 20.3% | 27.7% |

The last row would cost Lindmere a fifth of its storage, since it adds 17% in the trial. Differences under about two points are noise: a few large pools lie near the threshold.
A trial that is lighter than the real storms fails badly, since a site that floods nothing in it is never lowered.

**The final check failed.** The dry hour with 12 rounds at 0.06 saved 27.2% of all ten storms, but two of the six unseen pairings added 1.27% and 1.43%. One 20-year burst met towns whose many sites
all lay just under the limit. So the limit of the city was added, and all twelve pairings (`passive` 71,325 m3) took part in choosing it.

| a site's limit; the city's | added | worst pairing | saved in the screen |
| --- | --: | --: | --: |
| 0.06; none | 0.80% | 1.43% | 24.6% |
| 0.05; none | 0.61% | 1.36% | 21.9% |
| 0.12; 3.5% of `passive`'s flooding | 0.48% | 0.75% | 20.3% |
| 0.12; 0.04 | 0.76% | 1.50% | 24.2% |
| 0.12; 0.035 | 0.49% | 0.93% | 21.3% |
| 0.12; 0.03 | 0.40% | 0.66% | 19.2% |
| **the same, with no site's limit under 0.03** | **0.46%** | **0.75%** | **20.4%** |
| the same, filling again every third round | 0.44% | 0.74% | 20.4% |

Under 1% in every pairing therefore costs about four points, and misses the goal of 27%. The sites fill once, and what a lowered site releases lingers downstream: in the default generated town of 60 sites, 94 m3 are still
added with no site left. Filling again removes that, but gains nothing here, takes longer, and lets three more steps of rain flood 10 to 47 m3, so it was left out.

**Wrong guesses.** That the shape of the burst would matter much, and that a second burst would remove a floor of flooding. The saving is close to proportional to the volume, and the worst storms
come within two hours of 15 to 20 mm of rain, when every site is full in any order of filling. So no order of filling or draining was built. More saving at this flooding needs more warning.

## Steps of rain (CT2, open)

Of eleven city-wide steps of rain, eight added 65 to 339 m3. Now three add under 15 m3, and 30 minutes of 100 mm/h still add about 340 m3 to 7,243, in a town whose wells pass a burst of 9 minutes.

| a further trial | steps with harm | saved in the screen |
| --- | --- | --: |
| none | 6, at the time | 23.3% |
| 20 minutes of 70 mm/h, at a ratio of 0.002 to 0.005 | 3 | 6.0% |
| 30 minutes of 100 mm/h, at 0.002 | not run | 1.5% |

No harm in all eleven is therefore the same as no control. `test_known_harm_of_a_step_under_permits` keeps the rest as expected failures.

An earlier warning is the same trade. With a filter of 20 s on the rain's intensity, for 60 s, the four remaining steps added no flooding with three radio seeds each (before: 13, 8, 12 and 346 m3).
But the twelve towns then saved 7.5% for 22.5%, probably because single tips of light rain revoke. Their added flooding fell from 37 to 3 m3. The audit, which assumes the longer filter, rejected those revocations. It is not adopted.

## Harm that lower depths caused or uncovered

| case | cause | fix |
| --- | --- | --- |
| `standard/30/8309`: 235 gate moves on a dry day | A lower full depth narrowed the dry range and lowered the wake depth, so pump runs and gauge offsets woke the mesh. | A safe depth must keep both. Keeping only space for the runs left 208 moves. It costs 0.3 points. |
| `standard/30/8301`: 385 m3 of dry-weather overflow | Each run of an uncontrolled pump overflows 370 m3, also without control. Storage upstream moved one run into the dry hours. | Such sites are left to the model; see [pump runs](overflow-of-pump-runs.md). |
| `hill-town/60/911002`: 440 m3 more spill, for 280 | Other storage had made up for part of a tank that was shut too early. | It is left to the model; see [that tank](tank-behind-its-gate.md). |

Two expected failures no longer show their bugs, whose causes are unchanged: fault seeds 94102267 and 94101384. `old-town/120/880040` now drains under bursts of loss, but overflows 165 m3 in dry weather.
