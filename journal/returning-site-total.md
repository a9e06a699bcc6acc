# A returning site's total reads as exact before its outage's volume has arrived (TL12)

**Status.** Fixed. For a boot and a failure of the PLC, see [spill-witnesses](spill-witnesses.md).

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** MET2, DSH5, SCA3.

**How it shows.** R2's controller is down for 600 s, and 17 m3 spill. For 70 s after its return `/api/state` has no missing site and no spill for R2, although the status has a backlog of 12 records. In the SCADA load, `Volume` was 0 instead of
22 m3, and 9.6 instead of 35, at quality 192 with `Is Lower Bound` false.

**Cause.** `is_meter_silent` (`services/historian/meters/spill_totals.cpp:19-26`) ends with the first status. Nothing compares that status's last key with the stored log (`operations/dashboard/live_state.cpp:63`).

**Script.** `tests/known_bugs/scripts/returning_site_total_reads_exact.py`

**Fix for a radio outage.** A status row keeps the end of its site's last outage. The total is a lower bound until the store has a reading from that time, less the usual 2 minutes of delay, since a log arrives in order.
Comparing the stored log with the status's last key was rejected, by reasoning: in a storm only one status in 30 minutes has that key.

**Cost.** After any outage, a dry outfall's total is a lower bound for up to 13 minutes. An outage that nobody has reported yet cannot mark a total.

**Test.** `StatusOutage.P3ATotalIsNotExactUntilTheVolumeOfARadioOutageHasArrived`, for the site without a radio and the one behind it.
Each new test was seen to fail with the fix undone. Its first version passed, because an outage of over 30 minutes is marked anyway.
