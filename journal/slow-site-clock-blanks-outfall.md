# A site whose date is over 30 minutes behind has an unknown outfall for good (TL9)

**Status.** Fixed; see [spill-witnesses](spill-witnesses.md).

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** MET6, SCA3, DEP1.

**How it shows.** R2's clock is an hour behind. It reports, its meter is healthy, and no alarm is raised. Its outfall has `has_unknown_volume`, and `unknown_spill_totalisers` is 1. By the code, `Spilling` is null and `Volume` has quality 0; and for a site that is
ahead, the 30-minute limit of MET6 grows by its lead.

**Cause.** `services/historian/meters/spill_totals.cpp:25` omits `clock_lead_ms`.

**Script.** `tests/known_bugs/scripts/slow_site_clock_blanks_outfall.py`
