# `replay` ignores the gauges' `tip_mm`, and understates what control would save (TT8)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** RPL1, RPL2.

**How it shows.** No fault. With `tip_mm = 1` in `field.toml`, the real controllers save about 240 m3 of the pilot's shower, and the case `mesh`, which is
a shadow pilot's answer, about 90. With `rain_tip_mm = 1` in the scenario too, it saves about 221. Tips of 0.5 mm did no harm in this town.
The script aligns the period with the records' minutes, as at speed 1; other alignments showed it in 3 of 5 runs.

**Cause.** The record is smoothed within half of the scenario's tip, 0.2 mm by default (`analysis/replay/replay_model.cpp:131`). Each real tip stays a burst,
which revokes the simulated sites.

**Script.** `tests/known_bugs/scripts/replay_ignores_gauge_tip_size.py`
