# A cut-off site that restarts every 4 minutes keeps its gate shut without limit (TC9)

**Found by** a tester, at c8044460. Severity: medium to low. Source paths are under `src/`.

**Promises.** BR2 (a known safe local rule), CTL7. It needs two faults.

**How it shows.** With its parent dead, the site sets 0 with the reason `local` after each boot. The gate is **shut for all 2,880 s** observed, with no alarm record. After one restart it opens in 360 s.

**Cause.** Each boot starts a new period without allocation (`core/controller/mesh/lease_holder.h:23`) and a new `outage_time_`, and a driven actuator stays driven while the first grant is awaited (`control/handover_policy.cpp:109`).

**Fix.** A boot adds up, from the mode records, the consecutive boots that were only in `fallback`. Once they have lasted two waivers (12 minutes by default) without a grant, the site hands over, as the watchdog would if it stayed down.
A boot that has had downstream state, or that began over two waivers before the next, ends the series. One or two restarts of an island therefore release nothing.

Carrying the waiver's end across boots would keep the water stored, and was rejected. A boot can acknowledge a grant and crash before it logs the mode `mesh`, and an old disk hides whole boots. Both would break P4.

**Cost.** One more pass over the log at a boot with a driven actuator.

**Test.** `HandoverPolicyTest.BootsInQuickSuccessionShareOneWaitForAGrant`.
The new tests of this bug were seen to fail without the fix.
