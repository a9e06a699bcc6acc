# A verdict against another hot start, or other rain factors

**Found by** the independent test of clients. After a hot start file was saved again, `report` found 513 m3 of harm in a run that
equals `passive`. `harm` accepted a baseline with half the rain in `[ADJUSTMENTS]`.

**Cause.** No checksum covered either. Nor did one cover a climate file, the dry-weather averages, or an inflow's scale and baseline.

**Fix.** `forcing_checksum` covers the files and the factors, and `checksums.forcing` also the inflows. The rest of two models may
still differ, so that a plan with new pipes or gates can be judged.

**Tests.** `test_a_changed_hot_start_file_gives_no_verdict`, `test_a_baseline_with_other_rain_factors_or_inflows_is_refused`.
