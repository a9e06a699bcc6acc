# A cloudburst after moderate rain floods streets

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

**Test.** The bound of `steep/60/60010` in `test_known_harm` is 80 m3. It added 146 before.
