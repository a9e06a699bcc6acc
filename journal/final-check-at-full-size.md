# The last check of 2,400 sites, after the last fix

## The question

[The last run on real disks](deployment-on-real-disks.md) passed on d9d2fd3c. Many fixes have landed since, and two rules became stricter: `P1.data_age` no longer subtracts
the plant's lead of 1.5 s, and `viewer.lockout_in_force` allows 95 s in place of 260. On the final commit, do P1 to P4 and the rules on orders, pages and logins hold at full size,
on real disks, while machines lose their unsynced writes at the storm's peaks?

One machine cannot answer that: a power loss would end the plant and the clients too, and its one disk does not keep up with 2,400 sites.

## The plan, fixed before the run

A tester who wrote none of the code runs `benchmarks/check_deployment.py` once, with seed 4 at speed 10, on the last run's seven machines with 32 cores in all, and with its two power losses.
No limit, timing or seed changes afterwards. Only a run that the set-up spoils is repeated, and then both are reported.

## The setup

The storm, faults and clients are those of [the earlier check](deployment-under-faults.md). The plant and the clients had 8 cores, each historian 4, and each quarter of the sites 4, on AMD EPYC virtual machines with ext4 and a round trip of about 2 ms.
The programs were built without the profile. Power was cut for about two minutes at minute 53 (604 sites and the PostgreSQL historian) and at minute 107 (1,206 sites and the SQLite historian).
With the power losses of those 5 machines, a run has 22 faults, in which sites restarted 2,045 times: 1,810 after a power loss, 103 after a kill, 51 after a stop, 54 with an empty disk and 27 with an old one.

Reading the 41 rules against the promises showed two gaps that the record could close, so two rules were added before the first full run. `order.override_executed` requires that the PLC has run an acknowledged override.
`viewer.lockout_listed` requires that a page which lacks no site lists each lockout that has been acknowledged for 95 s. Of two runs of 150 sites, one broke the second rule, at the end of a historian's pause ([BF1](resumed-historian-said-running.md), open). The rule was left as it is.

## The verdict

**None of the three runs passed.** Each broke a rule on pages, at the end of the one pause of a historian. P1 to P4 and the rules on orders, stores, logins and spills held in all three.
The plan had one run; each further one followed a change of the product, with the same seed, rules and faults. **On the final programs, e28b13d0, the earlier 41 rules hold, and `viewer.lockout_listed` fails by the open bug BF1.**
Runs 2 and 3 shared their machines, which were emptied in between, and whose clocks were stepped by up to 38 ms to agree again.

| | run 1, 7f11c085 | run 2, bf6bc8ca | run 3, e28b13d0 |
| --- | ---: | ---: | ---: |
| `viewer.lockout_in_force`: violations, of checks | **205** of 226,734 | **48** of 172,087 | 0 of 157,921 |
| `viewer.lockout_listed` | **61** of 108,265 | 0 of 83,365 | **21** of 78,311 |
| each of the other 41 rules | 0 | 0 | 0 |
| planted defects found, of 43 | 43 | 43 | 43 |
| applied commands, all in both stores | 5,676 | 5,653 | 5,702, but for one behind the gap of a lost disk |
| final records that were checked, the same in both stores | 276,727 | 257,986 | 243,719 |
| imbalance of the water | 0 ml | 0 ml | 0 ml |
| checks of P4 | 39,864 | 39,942 | 39,836 |
| oldest data behind a command | 52.1 s | 51.7 s | 46.0 s |
| requests for orders; acknowledged | 1,320; 1,061 | 1,338; 991 | 1,284; 975 |
| requests for `/api/state` | 23,371 | 20,631 | 19,679 |
| a record is in a store after: p50, p99, last, s | 22, 292, 707 | 27, 290, 604 | 30, 302, 757 |
| a lockout is acknowledged after: p50, p99, s | 25, 129 | 25, 109 | 25, 156 |
| lockouts still pending after 180 s | 9 of 485 | 5 of 445 | 3 of 432 |
| the last site has booted after a power loss, s | 6 | 9 | 7 |
| the slowest historian is complete after its start, s | 564 | 491 | 387 |
| hardware trips | 249 | 247 | 250 |
| river spill, m3; `passive` has 39,988 | 35,205 | 35,089 | 34,906 |
| the most that the hypervisor took of a machine | 31%, of sites | 49%, of PostgreSQL | 46%, of PostgreSQL |

Times are simulated seconds, and the plant skipped no period. The other requests were refused with a cause, were still pending or ended otherwise, or reached a `watch` that was down; the plan takes both down twice.
Trips have doubled since the last run, and the saving has fallen from 14% to between 12 and 13%. Most trips follow a power loss or the inlet's death; the seed and the length of the power losses differ, and the cause was not traced. The three runs took 31 core-hours.

## The cause of the failures

All 266 violations of run 1 came from one snapshot of the PostgreSQL historian's page, in 39 responses from 2.1 to 4.5 real seconds after its machine's pause of four minutes. It said `running`, showed six released lockouts as in force, and omitted two new ones.

**The tester's first guess was wrong**: that the historian had [taken an old report for an answer](resumed-historian-took-an-old-report.md). That is a bug too, and run 2 was started on its fix before the guess had been confirmed.
Comparing the page with the store's snapshots then refuted it. The first commit after the resume already had three of the releases, and the page had nothing from the pause. So [`watch` had served a read from before it](watch-served-a-read-from-before-a-pause.md) (BF2),
which a pilot then showed in 5 of 5 runs, and in 0 of 8 on the fix. Run 2 failed at the same moment, in 12 responses with four lockouts. Testing that fix found [a third way to the same wrong page](commit-across-a-pause.md) (BF4), which is open.

**Run 3's 21 violations are BF1.** They came from one snapshot, in 11 responses 6.1 real seconds after the same pause ended. It said `running` with no missing site, showed no order as in force, had one lockout from the pause, and omitted at least two others.
The next snapshot, 4 s later, said `catching_up`. So a slow store serves that page seconds after the pause, where the pilot ends it within one.

## What it does not cover

- The limits on time. No rule bounds a lockout's or a record's delay, and a historian need only be complete before its next fault. No rule requires that an order is taken.
- P4's causes of handovers, the terms of a grant and rain permits. Four fifths of the release minutes were under the PLCs' own logic, and the rule on runoff makes one check.
- Most of the limits on pumps and high levels. Run 1 had no case for `P1.pump_rest` or `P1.high_level`, run 2 had three, and run 3 one.
- Harm. The storm is cut at 150 minutes, when all of the saving is still in the sewer. A rehearsal's sewage follows the time of day, so a city with a daily pattern has another inflow than `passive`.
- Alarms, levels, SCADA, paging, spill returns, backups, upgrades, `apply` and key rotation; faulty meters and level gauges, wrong clocks, and a power loss of a PLC.
- Torn blocks, the radio's delay, three historians, a standby, and a program that exits by itself just before a power loss.
- Rare timings. Each run has one pause of a historian, so its absence from a run does not show that a bug of that moment is gone. No run showed BF4.

Every host needs the prepared directory at the path at which `prepare` wrote it, since `deployment.toml` names the scenario by its absolute path.
