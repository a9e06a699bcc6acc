# Tests that the fixes made less strict

**Status.** The outcomes are from [a later review](checks-made-strict.md), and [a second reading](#their-second-reading). The other figures are from bd7ab646.

**Found by** four testers of the fixes, who compared each changed test with c8044460. None of them wrote the changes.

| test | what it no longer shows | outcome |
| --- | --- | --- |
| `tests/comparison/test_rain_permits.py` | Five tests moved from `standard/90000` to `flat/90003`, whose storage survives [safe depths](safe-depths.md). On the old town the defaults save 152 m3 of `passive`'s 3,237, where c8044460 saved 2,836. That is 5%, and the test requires 95%. Of other generated towns, one storm each, four kept 0 to 28% of their saving, and three over 80%. | **Open**, with an expected failure on the old town, where the defaults now save nothing: `test_safe_depths_keep_the_saving_of_a_standard_town`. |
| `tests/fault_search/CMakeLists.txt` | The seeds 94102267 (PF2) and 94101384 (PF3) pass, although both bugs are open. The planted bugs `ignore_bottlenecks` and `store_without_permit` were in no test; the first now has one. | Every planted bug has a test; `store_without_permit` no longer exists. The two seeds are closed: PF2's rest has `KnownBugOppositeErrors...`, and PF3 [an expected failure](known-issues-without-a-test.md) over 40 seeds. |
| `tests/control/rain_plan_test.cpp` | It uses another family of town. The equality of the storing sites became a loop over notes, which passes with none. A depth fraction replaces the assertion on `target_factor`. | Closed by reading. The test requires a note, and the equality with those sites counted. `target_factor` no longer depends on flooding. |
| `tests/control/commissioning_test.cpp` | `BranchesBeyondTheNeighbourTable...` skips the storage trial and the safe depths. | Restored. Its city had no rain, so at the defaults no gate was driven. It now has catchments and an overflow, and runs with and without the trial, at the same bounds. |
| `tests/evaluation/test_regression_storms.py` | `test_a_regulator_that_pump_runs_fill...` dropped its case with `rest_delay_s = 0`, and gained others. The step at `old-town/60/940016` went from 32 seeds to 8, although its bound is now 0. | Restored: both the case and the 32 seeds pass. |
| `tests/deployment/test_replaced_sites.py` | It checks a line of the log, and not that the PLC gets no setting. | Restored: the PLC must get no setting from that boot. 12 of 12 runs passed. |
| `tests/fault_search/device_checker.cpp` | `lacks_witness` excuses any `at_crest` step for an hour after a sensor fault, even one spike, and any in shadow mode after a pause or a bad response. The product's rule needs 35 s without a level, or a PLC that may have stopped. | Narrowed: spikes excuse only their own time, and an outage only if it can have left 35 s between two samples. The suite's 90 searches with devices, orders or epochs pass. |
| `tests/log/status_stamp_test.cpp` | `P3AnUnseenStepOfTheHistoriansClockIsNoStepOfASites` restarted a site across the historian's correction. Its replacement keeps the boot running, so it missed VR6. [That fix](false-lead-of-an-ended-boot.md) added a test with a restart. | Closed by that test. |
| `tests/analysis/period_report_test.cpp` | The expected duration of `RandomPeriods` copies the implementation's threshold of 185 s. | Closed by reading: 185 s is the manual's `refresh_s` and 3 minutes. |
| `tests/peers/test_revocation.py` | It is as strict for the reported case, but checks only boot records, and has no historian that runs while cut off ([VO4](healed-historian-takes-revoked-records.md)). | It now checks records of every kind but `gap`. 10 of 10 runs passed. VO4 is fixed, and has only unit tests. |

The mock PLC of the scripts for SF3 and SF6 reads 0.1 m downstream, which is now an unconfirmed offset. Its pump is then never taken over, so they did not reach their checks. With 0.02 m it is.

**As strict,** for changed behaviour: `test_watch.py`, `metering_test.cpp`, `AnOutageAcrossAnEdge...`, `test_meters.py`, `test_paging_rules.py`, `node_state_test.cpp`, `rain_logger_test.cpp`,
`segments_test.cpp`, `test_workers.py`, `test_report_statements.py` and `test_answers.py`.

## The rehearsal's check of P3

`check_rehearsal.py` stopped rejecting an unknown interval before a site's last rise, after one failure on a loaded machine. The rule is back unchanged: the failure was [a bug of the controller](delayed-response-read-as-a-stop.md).

## Tests that the work on speed changed

| test | change | second reader |
| --- | --- | --- |
| `Crews.RepeatedReleasesOfAnUndeliveredLockout...` | The released lockout had its final state together with the releases. Their outcomes now pass earlier records, so it stays `pending` for 300 s more. The test allows 360. | Weaker. They asked for 120 s, which fails in 11 of 30 rounds, and is now `Crews.KnownBugAnUndeliveredLockoutStaysPending...`. |
| `test_a_second_historian_joins_...` | It removes a running historian instead of a killed one. | Weaker, so `test_a_killed_historian_is_removed_while_the_other_runs` was added. |
| `test_known_harm` for 880040 | Its one draw of the radio stopped showing the harm, so it runs seven, with the same bounds. | Stricter. |
| seed 93000037 | An [expected failure](open-gate-before-a-storm.md). | **Weaker**: the old test was right, and nothing guarded its fix. Closed: the seed is a passing test again. |
| `device_checker.cpp` | It accepts [one more cause](restart-hides-a-plc-stop.md) of a mark. | Too broad, so it now needs the site's `unobserved` record too. |
| `start_aged_network` in `replica_test.cpp` | Its backhaul has 64 kbit/s, so that a replica still takes minutes to read. | Acceptable. Two tests of reboots no longer run on a fast backhaul. |
| `BadSector.ARecordThatStaysUnreadable...` | The newest idle reading may be on its way, and the complete log is required afterwards. | Slightly weaker, and accepted: the old one raced with that reading. |

**Two bounds on known harm lay inside the scatter.** The statuses' new traffic gave other draws of the radio, and both failed: 2,023 m3 against 2,000, and 3.8 against 3. We ran 24 draws of each on both programs.

| m3 | bound on each run | 9a942366: mean; runs above the bound | new statuses | the new test |
| --- | ---: | ---: | ---: | --- |
| `mixed/60/91022`, overflow after a power loss | 2,000 | 1,998; 10 | 1,988; 9 | a mean of 16 runs, at most 2,035 |
| `interceptor-gates/60/5322`, overflow behind a dead inlet | 150 | 53; 0 | 70; 1 | a mean of 12, at most 100 |
| the same, flooding | 3 | 0.43; 1 | 0.65; 2 | a mean of 12, at most 1.5 |

No difference is above 1.3 standard errors. Each new bound is about three standard errors above the old programs' mean.
A second reader agreed that the old tests were wrong, but found that a mean hides one bad run. So each run is bounded too, by 2,150, 200 and 6.

## Tests that the third round of fixes changed

Four testers compared each changed test with its old version. These are the ones that they did not find as strict.

| test | change |
| --- | --- |
| `P4TheLocalRuleReleasesTheShare/Weir` | With a true gauge the bound fell from 85% to 60% of the share, because the old one [contradicts P4](open-gate-before-a-storm.md). That hid YK5. |
| `restart_in_partition_hides_missing_levels.py` | It required the phase `catching_up`. Its replacements accept the alarm `missing_history`, and none combines a partition with a restart. |
| `test_real_processes_keep_every_promise` | Two of its four rules on liveness now always bind, and the other two never. Before, one missed deadline dropped all four. |
| four scripts on `replay`, levels and a cut-off page | Their replacements use a simulated store or one process, in place of live programs. |

Two more changed after failing in the whole suite, and had no second reader. `read_counter` in `test_applied_changes.py` now skips the series of alarms, since a new gauge of returned alarms has the same label.
The rehearsal's test of a wrong model passes `--scenario`, since `replay` no longer sees an edit that was not applied.
`test_two_sites_cannot_share_the_control_block_of_one_plc` lost its step for two machines, which now get only a warning.

### Their second reading

A developer who wrote none of these changes read each, at aaf836dc.

| test | verdict |
| --- | --- |
| `P4TheLocalRuleReleasesTheShare/Weir` | The old bound was wrong, since 85% at a true gauge breaks P4 at a low one. It still binds at the low gauge, and `test_a_weir_drains_behind_a_dead_controller` checks what 60% had hidden. Closed. |
| `restart_in_partition_hides_missing_levels.py` | The alarm is as good a sign as the phase, since the manual's rule for replacing a disk names both. `PeerCopyTest.ARestartInAPartitionIsMissingHistory...` now combines the two faults. Closed. |
| `test_real_processes_keep_every_promise` | Weaker for two rules, which a stall of 0.2 s breaks on a shared machine. The simulated run of the same scenario has no exemption. **Open** for real processes. |
| the four scripts | Each was taken from the history and run once on live programs, and passed. The suite itself still has only the smaller tests. |
| `read_counter` | As strict. It skips only metrics with "alarm" in their names, and still takes any other series of the outfall. |
| the rehearsal's wrong model | As strict. It requires the same two qualifications, and `test_files_that_change_without_an_apply...` checks the replay without the option. |
| the PLC of two machines | The old step required a refusal that also hit valid deployments. What it guarded now has [two expected failures](known-issues-without-a-test.md). |
| `locked_in_rain`, with its bound of 4% | Weaker than the 0.5% of its siblings, and chosen after the error was known. It stays as a guard, and `test_orders_in_rain_leave_the_simulated_saving_within_half_a_percent` is the expected failure. |

## WC1 to WC25, read again

The rows of [bug-status.md](bug-status.md) were compared with the code at aaf836dc; WC5, WC6, WC15 to WC19 and WC22 to WC25 only by spot checks. They agree, but for these.

| id | state |
| --- | --- |
| WC1 | Fixed. The bound of 400 m3 is left only in the expected failure of one storm. |
| WC7 | Half. The page's rule is tighter, but `P1.boot_delay` still skips a site's first boot. |
| WC9 | The expected failure of `cloudburst-floods-streets` was not strict. It is now. |
| WC10 | It has tests, with the same loose bounds. That of unrestricted storage is now strict: 6 of 9 seeds do harm on the native plant, and 3 on SWMM. |
| WC11 | Fixed: the 32 seeds are back. |
| WC14 | Each of nine seeds must keep 70%, but in another town. The old town has an expected failure. |

Two kinds of expected failure are still not strict. At the defaults, `steep-gates-drain-too-far` does harm in only 1 of 9 seeds on the native plant, by 23 L, so any change of the radio's draws can hide it.
The scripts of `open_bugs.csv` run in real time, and are strict only under `make known-bugs`.
