# Backwater passed for a drifting gauge

**Found by** a sweep of unseen cities, which raised `suspect_sensor` without a fault in 6 of 552 storms.

**Cause**, in the one that was traced. The manhole below an off-line tank's gate stood 0.7 m deep in the interceptor's backwater. The tank's parent
was the regulator that fills it, which was dry. `DriftMonitor` took that answer for proof of upward drift, for 6.5 hours.

**Fix.** Commissioning enables that check only where the gauge drains to the site's parent.

**Test.** `test_a_healthy_gauge_at_an_off_line_tank_is_not_suspect`.

**Cost.** Upward drift is not found at the other sites. A deployment gets the fix with `apply`.
