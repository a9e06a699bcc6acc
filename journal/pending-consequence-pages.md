# A consequence paged beside its cause

**Found by** a tester of the fixes of returns and alarms (VR4). It was a regression.

**How it showed.** `flood` explained `high_level` at N4 after 30 s, within the minute that a medium alert waits for that. Both paged.

**Cause.** The rule that keeps an alert when its alarm becomes a consequence also kept pending alerts, so `for: 1m` expired on a consequence.

**Fix.** That rule now requires the alert to be firing, by Prometheus's `ALERTS`. An alert that has paged still gets no false "resolved". The holds during an outage are unchanged. No other option was tried, and it has no known cost.

**Test.** `test_a_pending_alert_ends_with_its_change_into_a_consequence`.
