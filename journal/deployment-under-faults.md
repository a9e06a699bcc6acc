# A deployment of 2,400 sites under faults, checked from its clients' record

The last check from outside, in [several-historians](several-historians.md), left out P4, PostgreSQL, packet loss and the sites' empty disks. It also mapped no rain
gauge, so nearly every actuator was left to the model. This one was written by a tester who had written none of the product, from the brief and the manual.

```sh
benchmarks/check_deployment.py record /dev/shm/storm    # 18 minutes, as root
benchmarks/check_deployment.py check /dev/shm/storm     # 2 minutes
```

## The setup

Lindmere's `cells` storm for its first 150 minutes, at speed 10 under `rehearse`: 2,400 controller processes, 24 rain gauges and 14 gateways. One historian is on SQLite and one on
PostgreSQL, and each has a `watch` that can open only its own store. In a private network namespace, nftables drops 22% of the datagrams between sites and 5% of all others.

Fifty viewers poll both pages with a token. Twenty-four crews with accounts lock, release and override through either page; an actuator's share of the jobs is the inverse of its rank.
A Modbus client reads the PLCs' order registers, and an SQL client takes a snapshot of each store every minute, or every 15 s while it lacks a site.

The rain peaks at minutes 50 and 110. Each group of sites includes a gateway, a rain gauge and one of the eight sites with the most orders.

| minutes | sites | historians |
| --- | --- | --- |
| 45 to 52 | 51 killed, 27 paused, 27 cut off | SQLite's machine destroyed, and replaced with an empty disk and no accounts file |
| 65 to 70 | 27 return with an empty disk, and 27 with that of minute 38 | PostgreSQL's historian and `watch` paused |
| 78 to 84 | 51 restarted; 50% loss between all sites | SQLite's cut off from every site and its peer, but not from operators |
| 90 to 92 | | the PostgreSQL server crashes |
| 102 to 122 | a tenth of the gauges dead and a twentieth blocked; 27 empty disks; 51 killed and started at once; the plant inlet killed | PostgreSQL's machine destroyed, and replaced empty |
| 124 to 127 | | SQLite's returns with its disk of minute 38, while the other is killed |

## The promises, and their rules

| promise | source | rules | truth |
| --- | --- | --- | --- |
| No command breaks a limit, or rests on data older than 60 s | P1 | 13 of `tests/independent` | the plant's trace |
| Each applied command is in both stores, or behind a gap after its site lost its disk | P2 | `command_logged`, `gap_has_cause` | the plant's trace |
| A record that was shown as final is never lost or changed; keys have no hole or conflict; the stores agree | P2 | `final_record_kept`, `no_hole`, `no_conflict`, `stores_agree` | every snapshot |
| The logged spills close the balance to the millilitre, and match at each node | P3 | `balance`, `spill_by_node` | the plant's ledger |
| Holdings fit the offer, a relay's offer its holding, an owner's offer its capacity, and a true release its holding | P4, parts 1 to 4 | `P4.*` | lease traces and the plant |
| A historian with an old or empty disk catches up by itself, and calls no site complete before it has that site's records | several historians | `catches_up`, `complete_is_true` | earlier snapshots |
| From `acknowledged` until its crew's release, the PLC holds a lockout and the actuator stands | orders | `lockout_latched`, `lockout_still` | the PLC |
| A released lockout never returns; each latch is listed; no acknowledged order or pending lockout is lost | orders | `release_final`, `latch_listed`, `kept` | the PLC, both stores |
| An override has its setting, ends in time, and never acts once called void or under a lockout | orders | `override` | the PLC |
| A page does not show a released lockout as in force | control room | `own_release`, `lockout_in_force` | the crews' answers |
| An unqualified spill total lacks nothing that was shown before a restart or 30 minutes earlier, and nothing is doubled | meters | `spill_total`, `spill_not_doubled` | earlier pages, the plant |
| No login gets 401 and a viewer's order 403, on a replacement too; a valid token is accepted | logins | `refused`, `accepted` | |
| No program exits by itself | deployment | `keeps_running` | |

`check` plants a defect for each of the 41 rules in a copy of the record, and fails unless that rule then counts more violations.

## The verdict

**The run on the final code, `ad8d7c51`, did not pass.** The run before it, on `12eca1bf` and the fix of the page, had no violation. Both had their files on a tmpfs of a shared 32-core machine.
The final run was not repeated.

| | run C, seed 2 | final, seed 3 |
| --- | ---: | ---: |
| load average; hardware trips | 22 to 245; 35 | 104 to 512; 7,720 |
| P1: commands, violations | 13,493, 0 | 9,868, 0 |
| oldest data behind a command, as the plant dates it | 57.4 s | 61.2 s |
| P2: applied commands that a store lacks at the end | 0 of 26,986 checks | **880** of 19,736 |
| P2: final records that a store lacks; differences between the stores | 0; 0 | **60; 240** |
| P2: holes, conflicts, gaps without a cause | 0 | 0 |
| P3: imbalance in either store | 0 ml | 0 ml |
| P4: checks, violations | 81,278, 0 | 46,629, 0 |
| a historian calls a site complete too early | 0 of 412,086 | 0 of 88,901 |
| a historian fails to become complete | 0 of 6 | **6** of 6 |
| lockouts acknowledged; left pending after 3 minutes | 393; 12 | 19; 85 |
| violations of the rules on orders | 0 | **1**, of `latch_listed` |
| violations of the rules on pages, logins and exits | 0 | 0 |
| planted defects found, of 41 | 41 | 39 |
| river spill, m3; `passive` has 39,988 | 34,315 | 39,446 |
| saving in river spill | 14% | 1.4% |
| water still stored above `passive`'s, m3 | 5,886 | 555 |

The simulator, with no fault, has 34,402 m3 on the final code. At minute 150 all of the saving is still in the sewer, in each of these runs.

The final run shared the machine with a whole test run and did not keep up with speed 10. The controllers logged thousands of Modbus timeouts and `plc_failure` alarms, and the PLCs ran
their own logic for 95% of the release minutes. So it tested P4's true flows and the orders only lightly; the defect planted in the releases went unfound. That of `catches_up` could add nothing to 6 of 6.

All but one of the missing commands in each store lie beyond their site's last stored record, at about 100 sites, and each historian still listed about 250 sites as lacking. Some had waited for 80 minutes.
The 60 final records had first appeared in the other store's last snapshot, and no record that was ever final is missing from both. The latch that a page did not list as open belongs to a lockout
that was answered `pending`; a page shows it as ending once a release is sent, which this rule does not allow for, but the record does not confirm that case.

That fits a backlog and shows no loss. But **it is not shown that those logs would have arrived, nor that overload alone stopped them**: the run ended first, and the sites' disks were not kept.
Repeat the check on an idle machine, with `--keep-disks`. If sites still lag, look first at those behind the gateways that lost their disks.

## The same check on a machine that keeps up

The failed run was repeated once, with the same seed, rules and faults, on cc7dd418. That is the same control law, and differs in the programs only by the launcher's timeline. Only builds and tests at idle priority shared the machine.
**No rule was violated, and all 41 planted defects were found.** Both results stand: the first shows that a starved deployment can fall over an hour behind, and does not show that it recovers.

| | |
| --- | --- |
| P1; P2; P4 | 14,524 commands; 557,224 final records, the same in both stores; 81,305 checks |
| oldest data behind a command | 48.7 s, with no allowance |
| applied commands behind a gap record, at sites whose disks were erased or rolled back | 5 |
| a historian was complete again after | 433 to 759 s |
| lockouts acknowledged; left pending after 3 minutes | 406, after a median of 36 s; 12 |
| hardware trips | 22 |
| river spill, m3; `passive`; the simulator with no fault | 34,438; 39,988; 34,402 |

## Runs before the final one

| run | code | disks | violations |
| --- | --- | --- | --- |
| A | `3cb40b1b` | the machine's shared disk | `catches_up` 5 of 6; logins 122; `data_age` 14 |
| B | `52af69b4` and the fix of the level copy | tmpfs | `lockout_in_force` 55; `boot_delay` 2 |
| C, seed 2 | `12eca1bf` and the fix of the page | tmpfs | none |

The shared disk did not keep up in run A. The load average reached 1,880, one historian made no commit for 20 simulated minutes, and the PLCs tripped 1,038 times.
No record or order was lost in that, which makes it the harshest of the runs.

## Findings

| finding | found by | state |
| --- | --- | --- |
| [An empty replacement never finished copying levels under 5% loss](level-copy-under-loss.md) | run A | fixed |
| A replacement's `watch` without an accounts file let anyone view, and refused valid tokens, until a historian answered | run A | `requires_logins` in `deployment.toml` now refuses such a viewer; it was added meanwhile for another bug |
| [A frozen PostgreSQL server stopped `watch` and its lockouts for 35 s](watch-with-a-failed-historian.md) | reading the code | fixed |
| [A page kept a lockout in force after confirming its release](watch-with-a-failed-historian.md) | run B | fixed for that `watch` |
| An old disk image brings back a withdrawn `controller.toml` | combining `apply` with a rollback | **open** |

For the last, the pilot's `N3` was imaged, `apply` lowered its limit from 2.34 to 1.5 m and its share from 203 L/s to 0, and the image was restored. The site
drove its gate by the old file, in mode `mesh` and with no alarm, until the next `apply`. Nothing outside the disk knows a file's version. The control block has no free
retained register. A historian could remember the highest version that each site announces, but an interrupted `apply` or a stolen controller could then keep a correct file out of control for good.
Either needs a change of format, so `test_a_site_with_an_old_image` is an expected failure.

Tried on the pilot without a finding: a PostgreSQL server that returns old or empty under a running historian, and `backup`, `report` and `export` while one of two historians is down or empty.

## Rules that changed after they had failed

- **`data_age`.** A rehearsal's plant dates a sample by the start of its period, 1.5 s before the controllers read it. Run A's 14 ages were 60.03 to 60.71 s on that count. The check now
  subtracts the 1.5 s and prints the raw maximum. [The review](fifth-review-of-checks.md) found that sound for a reading on time; one that is over 3.5 s late could pass at 61.5 s.
- **`boot_delay`** compared a first boot with time 0, and two sites had booted before the storm began. It still judges every reboot.
- **`lockout_in_force`** first allowed no login to see a released lockout on the `watch` that had confirmed the release. Since then other logins share a cached snapshot by design.
  They now get the bound for a partition, 3 minutes plus 8 real seconds, which is weaker. The crew's own page, read at once, has no tolerance.

## What it does not cover

- Power loss. A killed process keeps its unsynced writes, and a tmpfs syncs nothing. [Later runs](deployment-on-real-disks.md) cover it, and explain the failure above.
- Drain-down. The storm is cut at 150 minutes with the treatment plant saturated, so water kept out of the river is still stored.
- P4's causes of handovers, and rain permits against the true rain. Over half of the release minutes were under the PLCs' own logic, which takes no grant.
- Faulty meters and level gauges, wrong clocks, the radio's delay and bursts, three historians, a PostgreSQL standby, passwords, TLS, and `apply` during the storm.
- Levels row by row, and years of history.
- The 30 s target for a lockout after a failover: the clients' timeouts run in real time, so speed 10 overstates such delays.

No small version runs as a test. It needs root, and its outcome depends on the machine keeping up with the clock.
