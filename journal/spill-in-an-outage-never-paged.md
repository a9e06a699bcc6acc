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
It costs a series for each returned spill or flood.

**YR3.** A historian with a new disk read a site's log from a replica before a status had measured that site's lead of 500 s, and never corrected the alarms' dates.
The first status now corrects them, and `/metrics` omits a returned alarm until its site has answered or is unreachable.
Holding the records back was rejected, by reasoning: a restart would lose their alarms.
A missed spill pages later by the time of that answer. A spill still pages twice if its site's clock is ahead and the site stays unreachable after the disk's loss.

**Tests.** `test_a_falling_age_pages_only_for_another_spill`, `TheFirstStatusCorrectsTheAlarmsOfALogThatArrivedBeforeIt` and `AReturnedSpillIsExportedOnceItsSiteHasAnsweredOrIsUnreachable`, each seen to fail without its fix. Both scripts exit 0.

## Two more faults of the rules

**Found by** a tester's reading and by the fix above. Both were reproduced with `promtool`.

**A cut-off historian masked a missed spill.** It still exported an old `spill` as raised, which counted as a scrape of every later one. A historian's series now counts only unless others alone hear the site, as for the alerts.

**A step of the clock paged a spill twice** if it came between the spill's last scrape and its first as returned. The rule now also knows a spill by the start that it had while active. A flood has no such series, and can still page twice: `test_a_clock_step_before_a_flood_is_scraped_as_returned_pages_once` is the expected failure.

**Tests.** `test_an_isolated_historians_old_spill_masks_no_missed_spill` and `test_a_clock_step_before_a_spill_is_scraped_as_returned_pages_only_another_spill`, both seen to fail with the old rules.

**Open.** On a new disk, nothing measures the fast clock of an unreachable site, so its old spill has the dates of a new one. Waiting for the site would leave a missed spill unpaged for as long as it is dead, which is worse.
The expected failure is `KnownBugAnUnreachableSitesFastClockMakesAnOldSpillPageAgain`.
