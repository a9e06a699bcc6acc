# A cloudburst after moderate rain floods streets

**Status.** Partly replaced. Sites that fail the storage trial now store under [rain-permits](rain-permits.md), and wells are no longer limited to 55%. The remaining flooding is a known issue.

**Found by** the independent test of the fallback: 90 minutes of 8 mm/h, then 20 minutes of 70 mm/h. It is reduced, not fixed.

**Cause.** The moderate rain fills the storage that would damp the peak. No detector can mend that: one that knew the rain's onset would leave half of the flooding.

| variant | of 23 cities (seeds 80000 to 80022), those that add flooding | their m3 | spill in 46 ordinary storms; `passive` 376,568 |
| --- | --: | --: | --: |
| before | 20 | 3,794 | 255,335 |
| a whole reserve from the onset | 18 | 2,004 | |
| from 15 minutes before it | 14 | 234 | |
| sites with a flood flow store a quarter of their volume; breaks P4 | 17 | 478 | |
| wells store to 55% of their limit | 20 | 1,902 | 272,638 |
| gates too; adds other harm | 17 | 1,266 | 304,456 |
| wells are left to the model; the prototype broke P4 | 17 | 1,451 | 283,778 |
| so is every site with a flood flow; likewise | 2 | 126 | 329,993 |
| **wells to 55%, with [openings in steps](dry-weather-surges.md)** | 20 | 1,880 | 272,346 |

**Change.** `compute_well_storage_limit_m`. P4 accepts no full depth under half of the limit. Leaving every site with a flood flow to the model is the one variant that nearly ends the harm.
It gives up 62% of the saving, and was not finished.

**Cost.** 6.5% more spill in 414 generated storms. Lindmere's six spill 764,441 m3, against 664,640 at 942b347.

## The storage trial

**Fix.** Commissioning now [tries the storage full](../docs/commissioning.md#the-storage-trial) in a design storm, and leaves the sites that add flooding to the model.
On 23 cities (seeds 90000 to 90022), each cell has those that add flooding and their m3:

| variant | 20 minutes of 70 mm/h | 30 minutes of 100 mm/h | spill in `cells`; `passive` 188,279 |
| --- | --: | --: | --: |
| no trial | 18: 1,544 | 22: 6,234 | 139,164 |
| every site with a flood flow is left to the model | 1: 33 | 4: 122 | 171,524 |
| a trial whose runoff rises in 2 minutes, at 40 mm/h | 14: 816 | 17: 4,285 | 147,399 |
| at 55 | 6: 73 | 9: 1,132 | 162,307 |
| at 70 | 0 | 4: 318 | 171,383 |
| at 100; Lindmere keeps no site | 0 | | 176,742 |
| **at 70, rising in 10 minutes** | 0 | | 166,141 |

Lowering a site's depth before leaving it to the model was not tried again, since the first table shows that it keeps most of the harm.

**Cost.** Most of the saving: see [control](../docs/savings.md). Commissioning simulates 3 h more for each round of the trial.

**Tests.** `StorageTrial` and `test_a_cloudburst_after_moderate_rain_floods_no_street`. `steep/60/60010` still adds 2.4 m3 against a limit of 1.6, and stays in `test_known_harm`.
So does the worst unseen city, `retrofit-town/60/91044`, which adds 107 m3, and none with a design storm of 85 mm/h.
