# The storage trial passed storage that floods streets

**Status.** Partly replaced. The trial remains, but a site that fails it now stores under [rain-permits](rain-permits.md), so these savings are out of date.

**Found by** the independent test of the trial (steady rain), and by a sweep with 2 dry hours between the moderate rain and the cloudburst:
at the design intensity, 17 of 46 cities then flooded more than without control.

**Causes.**

- The trial's pause of 30 minutes left the baseline's regulators as full as the controlled ones.
- Pervious areas counted at 5%, although they shed much of a cloudburst or of long heavy rain.
- The trial's gates moved at once. With a stroke of 180 s, the surge behind a real one reached the street.

**Fix.** `DesignStorms` waits 3 h, runs the model's own subcatchments, moves gates at their stroke, and adds a steady storm.

On 46 cities (seeds 91000 to 91045), each cell has those that add flooding and their m3. Every cloudburst follows 90 minutes of 8 mm/h.

| variant | 20 minutes of 70 mm/h | the same, 2 h later | 30 minutes of 100 mm/h | spill in `cells`; `passive` 413,724 |
| --- | --: | --: | --: | --: |
| before | 3: 123 | 17: 800 | 12: 2,155 | 375,661 |
| before, with a design storm of 100 mm/h | 1: 8 | 11: 517 | 2: 221 | 399,410 |
| **the new storms** | 2: 42 | 4: 38 | 9: 1,433 | 387,255 |
| and each excluded site is readmitted if it passes | 5: 160 | 5: 40 | 18: 2,496 | 378,865 |
| the new storms, and a gate's depth is first reduced to 55%, as in the rows below | 1: 18 | 2: 10 | 12: 1,433 | 383,898 |
| with a cloudburst of 84 mm/h in the trial | 0 | 1: 5 | 4: 338 | 404,008 |
| of 105 mm/h | 0 | 1: 5 | 0 | 412,736 |

So storage that is safe at 100 mm/h saves 0.2% of the spill in these cities: the default stays, and heavier storms stay in `test_known_harm`.
Reducing the depth at overflows too, and shutting the trial's gates in the middle of the steady storm, changed little.

The reduced depth was withdrawn, since it did worse on 92 new cities (seeds 830000 to 830091):

| variant | 20 minutes of 70 mm/h | the same, 2 h later | 30 minutes of 100 mm/h | spill in `cells`; `passive` 775,749 |
| --- | --: | --: | --: | --: |
| before | 5: 45 | 37: 1,329 | 21: 1,527 | 702,733 |
| with the reduced depth | 4: 49 | 2: 41 | 18: 2,033 | 721,158 |
| **without** | 2: 20 | 1: 6 | 17: 1,987 | 722,515 |

At 100 mm/h fewer cities flood more than before, but by a larger volume. `storage-town/60/91040` no longer trips floats at 70 mm/h, but now adds 24 m3 of flooding.

**Lindmere.** Its exclusions do not come from wrong blame. At 70 mm/h over 1,000 nodes flood more with all storage full, because the surcharged districts are single pools.
In the earlier trial, 100 of its 780 sites passed with reduced depths and no pumps, and 90 if all opened at the very onset. Its scenarios now state a design storm of 40 mm/h, which keeps every site.

**Cost.** The saving in `cells` falls from 9.4% to 6.9%. A round of the trial simulates up to 7.5 h in place of 3.

**Tests.** `StorageTrial`, `test_a_cloudburst_hours_after_moderate_rain_floods_no_street`, `test_steady_heavy_rain_floods_no_street`.
`KeepsATankWhoseOutletPassesTheDesignStorm` got `[SUBAREAS]` rows: without them, its city floods 64 m3 at 70 mm/h with no control.
