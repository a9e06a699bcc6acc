# The storage trial was kinder than the law

**Status.** Partly replaced. The trial remains, but a site that fails it now stores under [rain-permits](rain-permits.md), so these savings are out of date.

**Found by** the sweep: at the design storm, 10 of 276 runs added flooding, such as `storage-town/60/91040`. So did 6 of 100 small cities with a relief pipe or an overflow above two gates.

**Causes.**

- The trial's gates held about 86% of the full depth, and the law's nearly all of it.
- The trial used up the verdict's whole tolerance, so any difference from the law passed the limit.
- The trial's sites never detected the storm. One that detects it late releases its storage into the peak, which is worse.

**Fix.** The trial holds 96%, accepts half of the tolerance, and has a third storm that is detected after 10 minutes.

| on 46 unseen cities, seeds 940000 to 940045 | before | after |
| --- | --: | --: |
| of 92 runs at 70 mm/h, those that add flooding, and their m3 | 8: 39 | 4: 35 |
| spill in `cells`; `passive` 409,076 | 380,550 | 383,574 |

The second column includes the other fixes of the law in that commit. The first two changes leave 2 of the 10 runs, and all 6 small cities pass.

One city became worse, for a cause that is not traced: `old-town/60/940016` trips a float, and adds 7 m3 in the delayed storm. It is in `test_known_harm`.

**Failed attempts.** A quarter of the tolerance alone left 6 of 276, one with 98 m3. A decision only every 20 s in the trial fixed 2 of the 10.

**No trial can cover every storm.** A site has no forecast, and cannot empty in the minutes that a cloudburst takes to arrive. So any stored volume floods in the storm that just fills the empty pipes.

**Tests.** `test_a_cloudburst_after_moderate_rain_floods_no_street`, `test_a_cloudburst_that_an_overflow_upstream_masks`.

**Open regression.** The independent test of the law found a well that the old trial rejected and the new one admits. A much larger pump overfills it, and control adds 13 to 23 m3 of dry-weather overflow.
`test_a_small_city_has_no_harm` has that city, and two with older harm whose causes are not traced.
