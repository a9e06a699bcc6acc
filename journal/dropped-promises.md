# Promises that left the manual

**Problem.** Shortening the manual dropped the promises of 24 ids, and nothing recorded whether they still hold. A tester read each one's test, or ran the programs of 300e3a2d. The named tests were read, not run.

| id | statement | result | test, or what was run |
| --- | --- | --- | --- |
| SAF-8 | no heartbeat within 20 s of a reboot | changed on purpose | See [power-dip](power-dip.md). Ran: the first comes after 1.5 to 4.4 s. |
| SAF-8 | no command within 20 s | **false** by up to one sample period | Ran 20 restarts: 16.7 to 21.1 s after the process's start. `P1ARebootedSiteWaits20SecondsEvenIfItMissesASample` counts from the first sample's time. |
| LOG-6 | a lost replica is rewritten within 10 minutes | holds | `P2AreWrittenAgainWithinThreeMinutesOfAGatewaysDiskLoss` |
| LOG-6 | on another gateway within 20 | holds within 30; 20 is unchecked | `P2MoveAwayFromGatewaysThatStayDown` |
| LOG-9 | a complete answer lacks nothing that an earlier one had | holds, except for what a lost store has taken | `list_stale_answers`, in the `FaultSearch.*` tests |
| CON-4 | a wrap of up to 1/8 of the range is booked | holds | `ManyWrapsAtADecimalRolloverLoseNothing`. Ran six wraps with steps of 10.6%: exact to the litre. |
| CON-7 | `spills.csv` and `annual.csv` add up to the river spill | holds | Ran a storm of 24 sites: all three are 5,633.855371 m3. |
| ORD-4 | a fifth lockout exits 2 | holds | `ALockoutBeyondTheModulesCapacityIsRefusedUntilOneIsReleased`, and ran it. While the historian catches up, it is pending with a warning. |
| ORD-5 | a release by name is acknowledged only once its author holds nothing | holds | Ran five releases after repeated lockouts, four with an override and one with the site down: the PLC held none afterwards. |
| PLC-3 | a wrong transaction id, CRC, function or size is never used | holds; no test found | Ran each, with a false level, over TCP and RTU: no such level was stored, and no heartbeat sent. The same level in a valid response was stored. |
| PLC-4, PLC-5 | it reconnects at once | holds | `test_a_plc_that_closes_after_each_response_is_controlled`. Ran three closes: under 0.1 s. |
| | it reads across no gap in the map | holds | `TheLargestSiteIsReadInLegalRequestsThatSplitNoValueAndSpanNoGap` |
| | it relays logs while its PLC is dead | holds | Ran: two sites' new records passed relays whose PLCs were silent. |
| DEP-6 | a bad configuration's message names file, line and key | holds | `ABadValueNamesTheFileAndTheKey` omits the line. Ran: "bad.toml:44: site.max_depth_m is nan", status 2. |
| DEP-7 | `restart` goes one program at a time | holds | `test_programs_restart_one_at_a_time_onto_the_installed_software` |
| BAK-4 | an outside restore is noticed within 1 s, and stops acknowledgements | holds | `P2NothingIsAcknowledgedOnceTheContentHasBeenReplaced`. Ran SQLite's `.restore` at speed 30: 0.1 s. |
| BAK-6 | PostgreSQL refuses a second historian | holds | `Postgres.ErrorsNameTheCauseAndNotThePassword` |
| SEC-1 | a stolen controller crashes no neighbour | holds | `test_a_stolen_gateway_gives_no_order_alters_no_other_log_and_stops_no_program` |
| SEC-3 | a replay fails after a disk loss | holds | `RejectsAReplayAfterEitherEndRebootsAndRecovers`, whose endpoints have no disk |
| SEC-4 | no secret reaches a browser | holds in four answers | Ran `/`, `/api/state`, `/api/session` and `/metrics`: no key, token or password hash. Paths of configuration files get 404. |
| SEC-5 | old keys are refused after `rotate-keys` | holds for links; see below | `NeighbouringStepsOfARotationShareAKey` |
| DSH-10 | names stay text on the dashboard | holds | `test_watch_faults.py` finds a site's name of markup as text, and `test_watch_logins.py` an account's. |
| CLU-1 | the launcher's death leaves no process | holds | `test_no_process_outlives_the_launcher`, and ran SIGKILL. |
| CLU-6 | only its user reads a generated secret | holds | Ran: `state/key` has mode 600, and no other file or the launcher's output has its text. |
| SIM-6 | a busy output directory exits 2 | holds | `test_compare_replaces_nothing_while_one_of_its_runs_is_busy`, and ran `run --force` on a cluster's. |
| INP-4 | results are UTF-8 | holds | Ran `run`, `report` and `export` on a Windows-1252 model: all 13 text files decode. |
| REP-8 | a built-in policy in Python gives `run`'s summary | holds | `test_stepping_gives_the_summary_of_the_run_command` |

SEC-5 has one exception, with an expected failure: the historian keeps one of its keys (`test_a_rotation_replaces_every_key_of_the_historian`).
