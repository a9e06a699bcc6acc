# `harm` accepted a baseline with other options or tides

**Found by.** The independent test of studies.

**How it showed.** With `IGNORE_RDII YES` in the baseline, the inflows were 12,571 and 9,571 m3, and the verdict was `none`.

**Cause.** The checksum of the hydrology omitted the options, most adjustments, the climate, the snow catch factors and the outfalls' stages.

**Fix.** It covers them. An option that states its default changes nothing.

**Tests.** `test_a_baseline_with_other_options_climate_or_tides_is_refused`.

**Cost.** A baseline of an earlier release must be repeated.
