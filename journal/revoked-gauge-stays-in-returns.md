# A gauge site that was revoked and then removed lowers the rain of every later return (TT7)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** RET1, DEP5.

**How it shows.** A day after the removal, 6 mm fall at the only gauge. `return.csv` has `rain_mm` 3.00 and 50% coverage, and `daily_rain.csv` lists the removed
gauge. Without `revoke` it has the whole rain and 100%.

**Cause.** As in TT6; here `analysis/report/deployment_report.cpp:60` reads the state.

**Script.** `tests/known_bugs/scripts/revoked_gauge_halves_later_rain.py`
