# `replay` ignores the gauges' `tip_mm`, and understates what control would save (TT8)

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** RPL1, RPL2.

**How it shows.** No fault. With `tip_mm = 1` in `field.toml`, the real controllers save about 240 m3 of the pilot's shower, and the case `mesh`, which is
a shadow pilot's answer, about 90. With `rain_tip_mm = 1` in the scenario too, it saves about 221. Tips of 0.5 mm did no harm in this town.
The script aligns the period with the records' minutes, as at speed 1; other alignments showed it in 3 of 5 runs.

**Cause.** The record is smoothed within half of the scenario's tip, 0.2 mm by default (`analysis/replay/replay_model.cpp:131`). Each real tip stays a burst,
which revokes the simulated sites.

**Fix.** The replay uses the largest tip of the deployment's gauges if that exceeds the scenario's, both to smooth the record and for the simulated gauges.

**Cost.** Among mixed gauges, the finer ones are smoothed by up to half of the largest tip.

**Test.** `test_the_tips_of_a_coarse_gauge_revoke_no_simulated_permit`. Of a true saving of 1,004 m3, `mesh` showed 817 before and shows 1,004 now. In the tester's script it saves 224 m3, and the real controllers 244.
