# A fourth review of the checks

**Status.** Its two open bugs of orders are fixed; see [final-states-from-the-site](final-states-from-the-site.md). [replay](replay.md) fixed the saving behind stuck gates.

The reviewer had written none of these. The question for each was which wrong result it accepts.

| check | what it accepted | verdict |
| --- | --- | --- |
| The fault search excuses a site that lost provisional records (72000182) | A record of any age, if replication had silently stalled, and every stale answer of that site, even before the loss. | Stricter. A record counts as final once there has been time to replicate it, and only answers after a loss of the store are excused. |
| `recovery.control` skips sites without a permit | A site that stays `dry`, `expired` or revoked by rain for good, since only the start of a state needed a cause. | Stricter. The last state needs its cause at the end of the run, and a tip counts if its path has worked since. A lasting revocation by runoff is still left to the audit. |
| The order checker leaves a replaced PLC's latch to the model | The model looked at one instant, and not at all within 10 minutes of a fault. A released lockout could return at any time. A gate could move under a restored lockout or a local latch. | Stricter. A lost lockout is due in every period: from the site after 2 undisturbed minutes, and from the historian after 15. A released one may return only if the site can lack its release. No actuator moves while its PLC is locked. |
| `may_lack_gateway_log` | Any refusal that names a gateway, once it and the historian had ever had a fault. | Stricter. The faults must follow each other, from the historian's last start, with under 3 minutes for an upload. |
| 940016's bound on a mean of 8 seeds | 120 m3 in one run. | Each run is now bounded too. They flood 11.0 to 16.2 m3. |
| The two rename tests | They did not look at the suspect volume, so they passed if the water vanished. | They now expect 2 m3. Suspect is right: the new name has no reading from which to date the step. |
| Only a reset to 0 leaves the rise before it measured | A wrong count in a meter whose true count is 0, which is then preset to 0. | Sound: a first spill and a reset give the same readings. |
| The historian's own clock step is no site's | Nothing. After a boot of the historian's machine a site's step is not measured, which docs/meters.md lists. | Sound. |

## What the review found in the product

**A clock that was set ahead of the historian's lengthened a spill**, from 1,800 s to up to 5,110 s, by an amount that depended on when the report was made. The table of steps and the report's arithmetic
had been tested apart, and always with a report after the site's last date. The report moves later dates back to its own time, and then ignored a step that no longer fitted into the interval.
It now leaves out the part that it has not moved. The first test through `stormmesh report` showed it, and only once its tolerance was set to 0 to see the true error.

**A release by name was `acknowledged` while another of its author's lockouts was latched** (`--orders` 300001683 and 300002732). After a disk loss one author had two lockouts, so the release had two parts.
Another release did the work of the part that has the request's id. The client was not misled, since its answer waits for all parts, but the row was. That part now waits for the others.

**The plant's local latch moved a travelling gate back by one period's travel** (3 of the first 250 `--orders` seeds under the stricter check). The faults of a period are applied before its movement is read,
so the latch froze the gate at its previous position. No check had looked at a gate under the local latch.

**A release was `acknowledged` by inference** (300003988). For the logs of 839d36b, a new version after a release's receipt stands for its outcome. A new PLC with its local latch set has one too.
A report with a local latch's id now rules that out.

**Open: an `expired` override became `superseded`** after a rollback of the store (300004496). It had never been sent, so only the lost row knew, and the site refused it for its missing version.
Both states say that it never acted. Deriving the state again from the orders taken before the expiry fixed that seed and failed 24 of the next 1,000, so it was undone:
a restored order's date is not the one that decided. The fact has to be recorded, in the gateways' copy of the order.

**Open: a release was still pending at the end** (300004585). Orders to one actuator go one at a time, each for the last one's version, which took 90 s at that site. 21 releases, most without a target, had queued during an outage.

## Wrong guesses

1. "Every record is final within a minute" failed 100 of 100 seeds, and "within two commits" 9 of 20. A simulation commits every 300 s, replicates a commit when the next starts, and stores the replicated key only with new rows.
   So the lost records of 71000857 were visible for 4 minutes before the pause of their gateway. The check is now on the loss, and not on the mark.
2. `dashboard.lists_lockout_in_force` failed 26 times in a run with real processes. The dashboard rightly lists a lockout as `unknown` while the historian catches up, which the checker did not know. It now accepts that, and only in that phase.

## A second reviewer: the checks that changed since

| check | against what it replaced | verdict |
| --- | --- | --- |
| `precedes_rest_at_zero` | One more cause for a mark: a suspect step exactly onto the range, whose next marked step starts at 0. The checks of volume are unchanged. | Wider by that case, and sound. |
| `dashboard.lists_lockout_in_force` | Accepts `unknown`, but only in `catching_up` and with the last known state `acknowledged`. A missing order still fails. | Wider, and sound. This rule does not bound that phase. |
| The rain checker's interval | It comes from the view under test. A `partial` row has no lower bound, so a start that is too early passes. | Weaker for those rows, whose start only `TheRainOfAnOutageStarts` pins. Stricter in that it now reads the view. |
| The audit's cause `resting` | `dry` ended at two tips. A rest needed 4.75 mm/h, or 0.95 m for 51 minutes. | Weaker, and now tightened; see below. A site that no gauge covers still has only the level's rule. |
| The independent check of rests | A rest must end only at 12 mm/h, and a last state `resting` needs no dry gauge. | Weaker. Open. |
| Recovery in the fault search, and `final_fallback_sites` | A resting site counts as back on the mesh, and a site that is cut off rests too. | Weaker in a run that ends at rest. Open. |
| `a_regulator_that_pump_runs_fill`, with `rest_delay_s = 0` | With rest, town 8301 fails a check in 6 of 8 seeds (4 to 26 m3 of dry-weather overflow, once 124 m3 of spill). Awake it does in 2, and before today's changes in 0. Mean spill: 1,133, 1,106 and 1,121 m3, against 1,126 for `passive`. | Weaker: it no longer runs the default. `test_known_harm_of_pump_cycles` bounds that harm only with permits. |
| `DownstreamStateP1`, without rest | The same assertions. `P1AndP4HoldAcrossRests` covers the remainder. | As strict. |
| `test_dry_day`, `test_going_live` | From 100 and 200 added moves to 2, 0 and 30. | Stricter. |
| The small well over 4 seeds; 940016 | The same bounds on more runs, and a bound on each run. | Stricter. |
| `test_resume`; `P1.pump_starts`; the alarm's age | Other constants, with the same tolerance and purpose. | As strict. |
| `ADryGaugeDoesNotVouch` | It pins the new 4 minutes from both sides. | As strict a test of a law that hands over 4 minutes later. |
| 1041 | From 20 m3 in one run to a mean of 50 in 12, where 29 is measured. | The old bound held by its seed. One run of 600 m3 now passes; each run needs a bound. |
| 830016 | From no flooding to an expected failure, with a mean of 6 m3. | It now shows the bug. One run of 72 m3 passes. |
| `steep-gates-drain-too-far` | The median of 9 leaves four runs unbounded. At the defaults it no longer runs `local`, or compares the dry-weather overflow exactly. | Weaker. It passes as "no harm" while 3 of 12 seeds overflow on SWMM. |
| A study's `mesh` against unbroken runs | One study against the range of three runs, which is 2.2% on average, failed after a change of the law. It is now two means of six within 2%. | The second reviewer's own change, so unreviewed. Over 24 seeds the study spills 0.7% less, which is two standard errors. |

**A mesh that never woke passed the audit.** With every cause forced false, four hours of 4.4 mm/h spilled 5,705 m3 in place of 3,323 in one of four cities, and P4 held. Only the level caught the other three.
A second window, over 2 mm/h for 36 minutes, catches all four, and raised no alarm in 400 runs just above its threshold. A drizzle of 2.0 mm/h, which cost up to 1,471 m3, still passes: in lighter rain the mesh may rest between two tips.

**A study lost the history of the model's rules at each cut**, and no cut failed its check. Passive spill in m3, on the tests' tank:

| rule | study | unbroken | fix |
| --- | --: | --: | --- |
| a date switches a storm pump on | 1,896 | 1,095 | a setting that has been steady for 12 h must agree across the cut |
| a date throttles a gate to 0.76 | 2,194 | 2,439 | the same |
| the time is a curve's input | 2,438 | 3,215 | the curve's offset is shifted |
| the rain of the last 48 h | 3,399 | 3,569 | a cut needs that much dry weather |
| the time in an expression; `TIMEOPEN > 100` | 2,438 | 3,206 | no cuts |

All now agree within 0.1%. The last row runs serially; an offset on the rules' clock and inherited switch times would restore its cuts. Twenty days of Bellinge join 7 of 7 cuts for 6, in the same time.

**A replay claimed a saving of 1,060 m3 where control had saved 6**, behind four stuck gates, and blamed the model. `interruption` now covers fallbacks, trips and suspect sensors.
It does not read `stuck_actuator` or `plc_failure`, and a dead site keeps its last mode. The alarms are in the period's records; a site's silence would have to come from its levels.

Rest itself showed no fault in 194 pairs of runs with and without it: 21 kinds of fault or order before a storm, mixed modes, slow radios, sudden rain, drizzle and plant outages. Nor did it after 52 dry days.
