# The spill after a held spill did not page

**Found by** a tester of the fixes of returns and alarms (VR2). It was a regression.

**How it showed.** R2's level failed as a spill ended, and its meter kept working. A second spill of about 100 m3, 15 minutes later, sent no page.

**Cause.** A PLC may compute the count from the level, so without a level a count that stands still does not end `spill`. The historian does start a new occurrence from the
logged stop and start, but `/metrics` had no trace of occurrences, so Prometheus saw one alert.

**Fix.** `/metrics` has `spill_start_seconds`. If it rises within one alert while the site has `suspect_sensor`, the rules add an alert with that start in the label `recurrence`.
It lasts as long as the first, or until the next recurrence. Each historian is compared with its own first start. The controller is unchanged.

**Rejected, without a trial.** A time limit on the hold sends "resolved" for a spill that goes on, which is the bug that the hold fixed. The start as a label of every alert
pages once for each historian whose date differs.

**Cost.** One series for each site that spills. A count that is computed from the level can page again when the level returns in the same spill. So can a second historian that dates the recurrence later.
The page waits for the log's record of the start.

**Tests.** `test_a_new_spill_adds_an_alert_while_a_failed_level_holds_the_first`, `test_a_later_start_adds_no_alert_while_the_level_works` and `NodeStateTest.OnlyASpillHasTheStartOfItsOccurrence`.
