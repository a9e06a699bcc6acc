# Leads from the tests from outside at c8044460

Three testers ran the unchanged programs as separate processes against mock PLCs, and found the 37 bugs TC1 to TC14, TL1 to TL12 and TT1 to TT11;
[bug-status](bug-status.md) has their states. Each showed at least twice, and never with its trigger left out. This entry has what they did not
confirm, and what held. Source paths are under `src/`, and times are on the deployment's clock. Ids of promises are those of `../shared/PROMISES.md`.

## The core

### Leads

All are from the code only.

- A relay that rejects spikes keeps its pressure for up to 55 s under its parent's age, and an actuator site takes no decision meanwhile, so the fallback can take about 110 s.
- A gauge site without a control block whose PLC is in STOP publishes its frozen rain counter as valid, although its level is known to be frozen.
- The first sample from a stopped PLC after a boot or a link outage counts as fresh (`PlcIo::check_plc_clock`).
- With two historians, `move_replica_behind_ring` moves the second replica to the first one's offset when a gateway's ring grows.
- A sensor-only site's ring of 1,650 records holds only about a day of flooding or of flapping alarms.
- A 16-bit rain counter that rests at 65,535 reads as a failed gauge.

### What held

Three runs of the pilot's ten sites, of 5,500 s each, had random kills, pauses, PLC outages, kills of the historian, and disks that failed 50 to 100% of reads, torn writes or syncs.
The historian had all 331 applied commands and every record of the rings, with no conflict. One run had a gap `lost` with no missing record; it was not traced.

## Clients and connectors

### Leads

- A peer whose clock is ahead lists a held override as ended: once with a lead of 600 s, two minutes after its start (not after 300 s of uptime), and 40 s early with a lead of 40 s (`order_queue.cpp`, `adopt_override_end`).
- With TL2's skew near 4 s the selector should alternate between the stores, so that a spill counter falls and Prometheus counts it twice.
- `report` and `backup` under TL1 and TL2 should read the worse store.
- `rsync` in docs/install.md has no `--delete`, so the installed copy keeps a removed historian's file, and `watch` goes on using it (`deployment.cpp:99`).
- The page hides the order form in the phase `waiting`, although a peer would take a lockout (`web/src/watch/order_form.ts`, `showState`).
- `X-Forwarded-User` is compared byte for byte, although LGN4 ignores a name's case (`accounts.cpp`, `find_by_proxy_user`).
- After a historian's clock is set back, its own `meter_fault` should stay raised for the length of the step (`live_state.cpp`, `raise_meter_alarm`), and the "newest 100" orders are chosen by the wrong dates.

### The record check

`tests/known_bugs/scripts/run_clients_load.py` adds PostgreSQL stores (crashed and paused), wall-clock offsets and steps of 20 to 20,000 s at sites and historians, and alarm actions to the crews' load. `../shared/reproducers/crews/check_record.py` and
`check_alarm_record.py` check its record. Six runs covered 8.5 simulated hours at speed 12, with 20 sites, one to three historians (PostgreSQL in three runs, wrong clocks in five), 20% radio loss and 3% on the backhaul.
They had 1,684 order commands, 603 alarm actions, 4,335 pages and 346 faults. `run_scada_load.py` ran twice more, with spills, mosquitto and 118 faults.

| rule | checks | violations |
| --- | ---: | --- |
| An acknowledged lockout was executed; it holds until its release; a released order stays ended | 362; 353; 793 | 0 |
| An override starts once and lasts its duration; none is taken under a lockout; a void order never acts | 138; 632; 19,073 | 0 |
| A final state never changes; an order shown in force is held; the local latch is listed | 359,287; 9,785; 12,470 | 0 |
| A final record is kept; an applied command is stored; no hole; a confirmed order is in each store | 156,132; 3,687; 441; 2,679 | 0 |
| An `unknown` override does not start later | 12 | 1 (TL6) |
| A command that blames a historian's restart has met one | 9 | 9 (eight of CR5's kind; one with a single historian, across a step of its clock) |
| A held override is not listed as ended | 1,106 | 2 (see the leads) |
| A login sees its alarm action at once | 546 | 35 (TL10) |
| An acknowledgement lasts; the last shelving or unshelving lasts | 49,827; 13,800 | 26 (DB3: a lost store); 581 (only in runs with wrong clocks: TL5, and DB3) |
| SCADA: `seq` has no hole; a dead device is silent; `Volume` is at most true and never falls | 1,865; 1,492; 1,632 | 0 |
| SCADA: an exact `Volume` is current; a good `Spilling` is right | 1,632; 848 | 7 (TL12); 16 (each episode follows a controller's restart: CN10) |
| A Prometheus counter never falls | 5,758 | 0 |

Not covered: P1's depths, P3 and P4 (no `rehearse`), power loss, a PostgreSQL failover, TLS, a browser, and Prometheus or Alertmanager themselves (only `/metrics` was read).

## The operator's tools

### Leads

- Lease periods depend on the city's slowest stroke and on the counts of re-issues (`core/controller/mesh/timing.h`), and a rollout does not order changes to them. P4 in such a mixture was not tested.
- With two historians, a gateway's growing ring does not move its replicas (a lead of `../shared/reproducers/losses`). No record was lost 15 minutes after such an `apply`; the first minutes were not checked.
- `restore` and a move do not merge `announced_epochs`: a revoked site's entry went from epoch 2 to 1. An epoch could repeat if that boot has no stored record.
- While an `apply` that demotes gateways is incomplete, each demoted gateway has `replica_failed`. Seen once.
- By the code, a gauge that is first mapped within a day after a period's end enters that period's mean rain with 0 mm.
- By the code, `backup`, `restore` and `report` do not check that `DIR` is current, and notice an abandoned store only on SQLite.
- `replay` says "no rain gauge has a record" in a new gauge's first hour. Seen once.
- Not tried: PostgreSQL, Dask, and `replay` of a town with pumps.

### What held

- A history with a moved meter, a reset, orders, a removed site, two revoked sites, a replaced disk and a key rotation kept its return, records, levels and orders through
  restores of two backups and a move to another store. After the loss of the store and a restore, the return and the records were equal too.
- A site that is removed, backed up, added again and killed is `down`, and its return incomplete, after a restore onto an intact or a lost store.
- The upgrade of a 839d36b deployment with a moved meter, removed and revoked sites, rotated keys and lockouts kept its spills and lockouts.
- `apply` refuses a `store` that is missing, unreachable or no database, and a revert leaves no alarm. A meter that is mapped again books no false spill.
- A study equals an unbroken run across a year's end, with UTC offsets, long lockouts, a local latch and stuck gates.

## The third round, at 210266ca and its fixes

Three testers found the 27 bugs XC, XK and XT. Five more tried the fixes and their repairs, and found the 27 bugs YK, YO, YR, YS and ZR, of which 19 were regressions.

Their records of clients' requests had about 3,650 order commands and 700 faults, on at most 20 sites with their files in memory. No acknowledged lockout was freed early, no void order acted, and no final record was lost.
Two lockouts stayed latched: XC1, and one command that stored a lockout through each of two `watch` processes.

These were seen once or only read, and are not traced.

- After a restart beside a dead gateway, an override started in 35 s and its release took 420 s.
- After a burst of overrides and a site's death, the last one starts 278 to 439 s after its return.
- After a PLC outage in which a spill ended, SCADA had `Spilling` true and good two minutes later.
- At rest, a `plc_failure` that began in an outage of the backhaul showed 320 s after the repair.
- With three historians, the second failure does not page. A first URL whose `watch` has missed a new account ends the command with 401.
- A rename with no fault can give a row with a coverage of 0 that is `complete`. Up to the present, `coverage_percent` differs between `return.csv` and `spills.csv`.
- A period after an outage that hid a spill can have a 12/24 count above the true one. Revoking a silent gauge should raise a past period's rain.
- A cut-off historian that still exports an old `spill` could mask a missed one at its peer.
- A resumed `passive` run with orders differed by 0.16 m3 in 1 of 12 towns.
- A failed `--test-plc` erases the PLC's version, so its repeat with an old file accepts withdrawn limits. A site at another site's PLC still books that PLC's meters.
- `apply` of the mode `shadow` can exit before a pump's return, so a `restart` just after it cuts the run.
- A site whose clock is years behind makes the peers read all levels again.
- `apply` checks for `plc_defect` only at sites with actuators.

Nobody tried the pages in a browser, TLS, single sign-on, a standby's failover, a full disk, Dask or a large store. The new statement in each PostgreSQL report, and the levels' new checksums, were not timed.

After the last fix, 120 new seeds ran in each of seven mixes of `fault_search`. None broke P1 or P4. Two failed, as they do at 210266ca, and neither is traced:
81300050 (`--partitions`) leaves an order `pending`, and in 81500061 (`--storage-trial --rain-gauges --gauge-offsets`) two sites are not back on the mesh. Seed 81500007 of that mix destroys all four copies of some records.

## The fourth round, at aaf836dc and its fixes

Three testers found the 22 bugs AC1 to AC12, AK1 to AK7 and AT1 to AT3. AK3 and AC12 are one bug. Most leads of the third round were reproduced and fixed; [bug-status](bug-status.md) has them.
Six more testers tried the fixes, and found BK, BL, BO, BR, BS and CR20 to CR22.

| record | what held |
| --- | --- |
| 15 seeds of clients on 20 sites: 2,389 order commands, 498 faults, one to three historians, PostgreSQL and wrong clocks | No lockout was freed early, no void order acted, and no final record was lost. There were 46 other violations: 2 of AC5, 9 alarm actions that showed late, 34 shelvings under differing clocks, and the first lead below. |
| 4 more after the fixes: 666 orders, 106 faults | no violation |
| six rehearsed storms with 126 faults | P1 to P3, and P4's leases |
| the maintenance commands under kills, full disks, failovers and a stopped historian, on both stores | No record was lost. Two levels were, [in one run](late-and-future-levels.md). |
| the upgrade of c8044460 with a lockout in force, also with a site or a historian down; all five released samples | The latches, records, orders and returns stayed. |
| a study on Dask with late, killed and frozen workers, and on a full disk | identical files |
| Firefox and Chromium with TLS and behind nginx; Prometheus and Alertmanager for 300 minutes | but for AC1, AC4, AC6 to AC8 and AC10 |

These were seen once or only read, and are not traced.

- A withdrawn override started when its paused site resumed, and ran 350 s past its replacement's end. The page said so.
- With no fault, a level that falls slowly through the crest leaves an unknown interval of 2 to 3 minutes, so the return is incomplete. It is so at c8044460 too.
- A return that starts 12 minutes before a deployment's first reading is `complete`.
- A promoted standby that was down for long lacks that time's levels, with no `missing_history`.
- A new second historian whose disk fills in its first seconds leaves the first in `catching_up`.
- Behind one DNS name, a browser stays at a `watch` whose historian is dead. A round-robin proxy defeats password logins.
- A counter whose range is under `max_flow_m3s` times `refresh_s` can wrap unseen. Without a control block, a stopped PLC logs its rain as 0 mm.
- An `apply` that grows a ring on a nearly full disk may leave the site without a log.
- One Dask worker with a full disk stops a study, and the error does not name it.

Nobody tried a large store, a serial line under faults, or systemd.

### 10,900 new seeds of the search

They ran on aaf836dc, 700 or 800 in each of 14 mixes, from 140000000. Five mixes had the storage trial, and the others unrestricted storage. Five had orders, with 3,900 seeds.

| failure | seeds | |
| --- | --: | --- |
| P1, P2, P3, P4's leases, or a rule on orders | 0 | 22 seeds destroyed all four copies of a record, which the search accepts |
| P4's true flows | 1 | 140800509, at a gauge that was wrong by over 5 cm (PF1) |
| P4's causes: a revocation without runoff | 5 | 140500719, 140700469, 140700655, 140800466, 141300289; [two are pinned](runoff-filter.md) |
| a site is not back on the mesh | 11 | all with gauge offsets; the four that were traced are [a level of 0](empty-well-cut-off-its-branches.md) |
