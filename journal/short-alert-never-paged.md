# A spill or flood that only two scrapes saw never paged (AC7)

**Found by** a tester, with the real Prometheus and Alertmanager.

**How it showed.** `watch` returned 10 to 20 s before the end of a flood. The pager received nothing.

**Cause.** Alertmanager drops an alert that resolves within its `group_wait` of 20 s, while the rules took any scrape for a page, and so sent no `StormmeshMissedAlarm`.

**Fix.** A `high` alert lasts 40 s at least. Counting only a scrape 30 s after the first was rejected, by reasoning: an alarm of 20 to 30 s would page twice. `keep_firing_for` would delay the end of every alert.

**Cost.** A short alarm's alert resolves up to 30 s later. A `group_wait` above 30 s needs a longer time in the rule.

**Test.** `test_a_high_alert_outlasts_the_group_wait`, seen to fail with the old rules. The tester's script exits 0.

**A regression (BR5).** A tester found that an alarm which returned for one scrape started its alert once more after its end. Only an alert that fires is now extended, which a further case of that test checks.
