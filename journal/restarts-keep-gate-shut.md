# A cut-off site that restarts every 4 minutes keeps its gate shut without limit (TC9)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: medium to low. Source paths are under `src/`.

**Promises.** BR2 (a known safe local rule), CTL7. It needs two faults.

**How it shows.** With its parent dead, the site sets 0 with the reason `local` after each boot. The gate is **shut for all 2,880 s** observed, with no alarm record. After one restart it opens in 360 s.

**Cause.** Each boot starts a new period without allocation (`core/controller/mesh/lease_holder.h:23`) and a new `outage_time_`, and a driven actuator stays driven while the first grant is awaited (`control/handover_policy.cpp:109`).

**Script.** `tests/known_bugs/scripts/restarts_keep_cut_off_gate_shut.py`.
