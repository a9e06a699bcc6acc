# Backwater passes for a drifting gauge (open)

**Found by** a sweep of unseen cities, which raised `suspect_sensor` without a fault in 6 of 552 storms.

**Cause**, in the one that was traced. The manhole below an off-line tank's open gate stood 0.7 m deep, above the tank's own level, while the site's
neighbours answered that they were dry. `DriftMonitor` took that for upward drift, for 6.5 hours.

**No fix was tried.** The tank's own gauge rose meanwhile, and could witness the water. That must not hide two gauges that drift together.

**Test.** `test_a_healthy_gauge_at_an_off_line_tank_is_not_suspect`, an expected failure.
