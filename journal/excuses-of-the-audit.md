# Excuses that the checks of P4 had gained after failures (WC2, WC3, WC20, WC21)

**Found by** a review of each change to the checks.

| id | the excuse | now | what it had hidden |
| --- | --- | --- | --- |
| WC2 | The fault search subtracted every violation at a gauge that was wrong by over 5 cm. | Such a violation fails the seed. | Seeds 52000399, 52000926 and 52001758 are the expected failures `KnownBugs.AWrongGaugeBreaksTrueFlows*`, which also require that nothing else fails. [No law can fix them](wrong-gauges-break-p4.md#what-no-fix-can-reach) with one gauge. |
| WC3 | A fault at any site, or the start or end of any order, excused a revocation by runoff. | Only a fault at the site or upstream of it does, as at first. | Of all pinned seeds, only 24 of `--orders` failed. It passes since other changes shifted its draws, by chance. |
| WC20 | The manual omitted three limits of the audit. | It states them. The audit still skips true depths under a sensor fault. | `test_a_drifting_gauge_lets_no_level_exceed_its_limit` is the expected failure for that. |
| WC21 | The independent check let a rest last in up to 12 mm/h. | Any logged rain of 0.35 mm above the leak must end it, also at the end of the run. | Nothing in the suite. |

In seed 24 a release dumped a pool 4.7 m deep, and the weir's flow then swung between 170 and 910 L/s for ten minutes. That is PF5, for which [the only cure is a delay](runoff-filter.md).

`OnlyAnOutageOnThePathFromTheGaugeExcuses` had passed one case by WC3's excuse. It now needs the runoff that the case is about, and fails without it.

**Open.** The search's check of recovery still counts a resting site as back on the mesh (WC21). It requires that site's log to drain, and `--showers` that rain wakes it.
