# A spill that began and ended in an outage never paged (DB2)

**Found by** a review of the manual, which had it as a limit.

**How it showed.** A spill while the historian or `watch` was down, or behind a dead relay, was later listed as `returned`, and never had a series in `/metrics`.

**Cause.** `/metrics` had only active alarms.

**Fix.** It now has the age of each returned `spill` and `flood`. Only Prometheus knows whether a scrape has seen that occurrence, so a rule compares its start with the last scrape that had the alarm, at any `watch`.
An age makes that independent of the historian's clock. `StormmeshMissedAlarm` fires for two minutes.

**Rejected, by reasoning.** Exporting a returned alarm as active for a while needs a memory of what was exported, which a restart of `watch` loses. It would also page twice with two historians.

**Cost.** A new Prometheus pages once for each such alarm of the last three days that nobody has acknowledged. The rules file must be installed again.

**What remains.** A `medium` alarm that has ended does not page. SCADA still has no store and forward, although `Volume` catches up. Both would be new features.

**Tests.** `test_a_spill_that_begins_and_ends_while_the_historian_is_down_pages` has the real Prometheus and Alertmanager, and two tests in `test_paging_rules.py` check that such a spill pages once; that fails with the old rules. The old script looked for `active_alarm`, and is deleted.

**A changed test.** `test_an_overflow_without_a_meter_has_an_alarm_a_duration_and_a_count` required that no series names the outfall after its spill. The new one does, so it now requires that of the counter.

## Wrong clocks paged an old spill again (YR2, YR3)

**Found by** a tester, as regressions of this fix.

**YR2.** Setting the historian's clock back by 600 s lowered the age of a spill that had paged, so its start seemed to follow the last scrape.
`/metrics` now also has the stored start, which a step does not change, and a rule keeps the start of each occurrence that a scrape has shown.
Moving every stored end by the step was rejected, by reasoning: it would misdate the alarms from before the clock went wrong.
It costs a series for each returned spill or flood. A spill still pages twice if no scrape had it as returned before the step.

**YR3.** A historian with a new disk read a site's log from a replica before a status had measured that site's lead of 500 s, and never corrected the alarms' dates.
The first status now corrects them, and `/metrics` omits a returned alarm until its site has answered or is unreachable.
Holding the records back was rejected, by reasoning: a restart would lose their alarms.
A missed spill pages later by the time of that answer. A spill still pages twice if its site's clock is ahead and the site stays unreachable after the disk's loss.

**Tests.** `test_a_falling_age_pages_only_for_another_spill`, `TheFirstStatusCorrectsTheAlarmsOfALogThatArrivedBeforeIt` and `AReturnedSpillIsExportedOnceItsSiteHasAnsweredOrIsUnreachable`, each seen to fail without its fix. Both scripts exit 0.
