# A returning site's total reads as exact before its outage's volume has arrived (TL12)

**Status.** Partly fixed: after a boot or a failure of the PLC, but not after a radio outage. See [spill-witnesses](spill-witnesses.md).

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** MET2, DSH5, SCA3.

**How it shows.** R2's controller is down for 600 s, and 17 m3 spill. For 70 s after its return `/api/state` has no missing site and no spill for R2, although the status has a backlog of 12 records. In the SCADA load, `Volume` was 0 instead of
22 m3, and 9.6 instead of 35, at quality 192 with `Is Lower Bound` false.

**Cause.** `is_meter_silent` (`services/historian/meters/spill_totals.cpp:19-26`) ends with the first status. Nothing compares that status's last key with the stored log (`operations/dashboard/live_state.cpp:63`).

**Script.** `tests/known_bugs/scripts/returning_site_total_reads_exact.py`
