# The deployment of 2,400 sites on real disks, through power losses

## The question

[The check of a deployment](deployment-under-faults.md) had passed only on a tmpfs, and had failed on the one disk of a shared machine. A killed process keeps its unsynced
writes, so nothing had shown on the deployment's own programs that a record is durable before its action. One machine cannot answer these:

1. Do P1 to P4 and the rules on orders hold at full size when the sites and the historians sync to disks, and machines lose their unsynced writes at the storm's peaks?
2. Where does the time go, and what fails first when the speed rises or the disks slow down? Does the deployment recover afterwards?

## The setup

The storm, the faults, the clients and the 41 rules are those of the earlier check. Seven virtual machines with 32 cores in all, of mixed AMD EPYC models, were joined by
user-space tunnels with a round trip of 2 to 3 ms. The plant and the clients had 8 cores, each historian 4, and each quarter of the sites 4. Every ring, replica and store was on ext4,
where a sync takes under a millisecond. A power loss ends a machine's programs without closing their connections, and drops its unsynced writes.

| minute | loses power for one to three minutes | beside |
| --- | --- | --- |
| 53 | 590 sites with 4 gateways, and the PostgreSQL historian | the SQLite historian has had an empty disk since minute 50 |
| 107 | 1,207 sites with 7 gateways, and the SQLite historian | the PostgreSQL historian's machine has been destroyed since minute 104 |

A power loss is no loss of a disk, so the rules allow no gap and no missing command for it.

| layout | verdict |
| --- | --- |
| one machine of 32 cores | no: a power loss would end the plant and the clients too |
| one process that directs the others | no: it needs a protocol for commands, which must itself survive the faults |
| each host computes the whole plan from the seed, and applies its own part | chosen. Minute 0 is when the PLCs accept connections, and a host resumes from its own history |

What the port changed besides:

- The pages have TLS, since `watch` takes no token from another machine without it. A store is queried on its own machine.
- Accounts are made while the historians run. Made beforehand, they never reach a `watch` that starts without the file, and every order got 503.
- Installed files are synced one by one. `sync` would also save the programs' writes, and hide a missing sync.
- The last snapshots are taken at minute 160 by each host's clock. They followed the plant's exit before, so the deadline is now up to a minute earlier.
- The defect planted for `P1.sample_age` delays each command by 1.5 s more, the plant's lead. In a run with no late command it was too small to be a violation. The rule is unchanged.

**The check sees a missing sync.** With `fdatasync` replaced by a stub at the sites, one power loss of 590 sites left 276 boots with `records_lost`. `P2.gap_has_cause` counted 402 violations
and `P2.command_logged` 8. That run, at speed 20, also missed one catch-up.

## The verdict, before and after the work on recovery

**Both runs passed: no rule was violated, and all 41 planted defects were found.** They are one run each, at speed 10 with seed 3, on different machines. The programs of 9a942366
were built with the profile, and those of d9d2fd3c without. In the second run the hypervisor took 57% of one sites' machine, and up to 20% of the others.

| | 9a942366 | d9d2fd3c |
| --- | ---: | ---: |
| applied commands, all in both stores | 5,760 | 5,755 |
| final records, the same in both stores | 272,365 | 281,766 |
| imbalance of the water | 0 ml | 0 ml |
| oldest data behind a command, as the plant dates it | 57.2 s | 56.4 s |
| hardware trips; 17 in a run without power losses | 118 | 119 |
| river spill, m3; `passive` has 39,988 | 34,723 | 34,316 |

## Where the time goes

The storm is paced, so it takes its 900 s, and the plant skipped no period. The 32 cores were busy for about 7 of every 32 seconds, so the work fits in 200 s, or speed 45. The plant's tunnel sets about the same limit.
Speed 20 keeps up, which is 2.2 times that limit, and 40 does not; see below.

Delays are in simulated seconds, as 50% / 90% / last. The stores are read every 15 to 60 s, which adds up to that much. Here the radio has no delay, a sync takes 0.01 s, and a store takes all 280,000 records in 3 s, so the hardware's
limit is a few seconds in each row. The protocol's own floor is a sample period of 5 s for a boot, and a batch period of 60 s for a record.

| phase | 9a942366 | d9d2fd3c |
| --- | ---: | ---: |
| 2,400 sites have booted, after the PLCs first listen | 2 / 12 / 32 | 8 / 23 / 28 |
| their boots are stored | 122 / 232 / 672 | 137 / 247 / 422 |
| power loss at minute 53: 590 sites have booted | 0 / 1 / 13 | 0 / 4 / 15 |
| their boots are stored | 84 / 214 / 606 | 85 / 199 / 461 |
| power loss at minute 107: the slower of two machines' sites have booted | 0 / 2 / 15 | 0 / 1 / 8 |
| their boots are stored | 118 / 220 / 543 | 62 / 108 / 156 |
| 27 sites with an empty disk, at minute 67: their boots are stored | 79 / 211 / 278 | 93 / 221 / 222 |
| 27 sites with an old disk | 79 / 278 / 412 | 92 / 222 / 228 |
| sites are complete in SQLite, after an empty disk at minute 50 | 79 / 152 / 382 | 52 / 182 / **665** |
| in PostgreSQL, after its power loss | 115 / 199 / 629 | 81 / 207 / 575 |
| in SQLite, after its power loss | 73 / 244 / 581 | 71 / 143 / 191 |
| in PostgreSQL, after an empty disk | 148 / 277 / 560 | 72 / 103 / 302 |
| in SQLite, after an old disk | 89 / 118 / 347 | 51 / 128 / 233 |
| in PostgreSQL, after a kill | 113 / 152 / 408 | 115 / 115 / 183 |
| any record is in a store | 24 / 152 / 665 | 23 / 118 / 697 |

| lockouts | 9a942366 | d9d2fd3c |
| --- | ---: | ---: |
| p50, p90 | 35, 95 | 27, 76 |
| p99 | over 180 | over 180 |
| still pending after 180 s | 25 of 420 | 15 of 455 |
| p99 of the acknowledged ones | 177 | 119 |

The busiest actuators are among the sites that the faults kill or cut off for up to 5 minutes, so some lockouts cannot be acknowledged in 180 s.

Shares are of the whole run, before and after. The kernel's share includes sending and receiving. In a profile of a sites' machine, the controllers' share of the kernel was 5.0% of all time, and the tunnel's 3.3%.

| machine | computing | kernel | disk wait | stolen | idle |
| --- | ---: | ---: | ---: | ---: | ---: |
| plant and clients | 7%, 6% | 9%, 8% | 0, 0 | 5%, 5% | 80%, 82% |
| SQLite historian and `watch` | 12%, 10% | 8%, 8% | 0.5%, 0.2% | 1%, 3% | 78%, 79% |
| PostgreSQL historian and `watch` | 26%, 21% | 14%, 15% | 0.3%, 0.2% | 5%, 14% | 55%, 50% |
| sites, the mean of four | 6%, 6% | 16%, 16% | 0.3%, 0.5% | 3%, 23% | 74%, 55% |

Samples of each controller's system call show it idle for 81% of the time in both runs. It waits for its PLC for 18% and 16%, because all 2,400 read through one tunnel at the start of a period.
It runs or waits for a core for 1% and 3%, and waits for its disk for 0.1 to 0.2%. Preallocating the rings writes 5 GB at the first boot, which the first row includes.

**The last were last because they waited for a timer**, and no machine was busy. They are sites far from a gateway with a few records to send: `N0748` needed 665 s for four, with no fault.
A lost frame of an ordinary batch is repeated with the next batch, to save airtime, so each loss costs 60 s at its hop. In the minutes without faults:

| hops to a gateway | a record is stored after p50 / p90 / last, before | after |
| --- | ---: | ---: |
| 0 | 39 / 81 / 114 | 43 / 78 / 116 |
| 1 to 4 | 92 / 209 / 474 | 106 / 205 / 435 |
| 5 to 8 | 149 / 291 / 628 | 180 / 272 / 546 |

The work on [backlogs](backlog-transfer.md) shortened five of the six recoveries of a historian, and left that tail as it was. The sixth took longer. A power loss of a quarter of the sites follows its start by three minutes, in both runs.
Three quarters of all records are the gateways' copies of some 900 orders.

## Raising the load

One run each, with seed 3 and no power loss unless noted. No run violated P1, P3 or P4, or had a conflict.

| code | load | verdict | a record is stored after: p50, p99, s | lockouts pending after 180 s |
| --- | --- | --- | ---: | ---: |
| 9a942366 | speed 20 | passed | 34, 321 | 22 of 384 |
| 35e720c6 | speed 20, with power losses | **failed**: `stores_agree` 3 | 28, 272 | 12 of 395 |
| 9a942366 | speed 40 | **failed**: `catches_up` 6, `command_logged` 82, `final_record_kept` 7, `stores_agree` 100, `latch_listed` 2 | 51, 600 | 86 of 152 |
| two drafts of 35e720c6 | speed 40 | **failed**: `catches_up` 6, and 2 | 45, 737; 42, 841 | 105 of 198; 93 of 198 |
| 35e720c6 | speed 40, sites on 8 machines | **failed**: `catches_up` 1 | 41, 286 | 16 of 345 |
| 9a942366 | each machine's disk at 100 operations a second, minutes 27 to 102 | **failed**: `catches_up` 2 | 124, 4,432 | 24 of 106 |
| d9d2fd3c | the same | **failed**: `catches_up` 2 | 35, 4,070 | 37 of 206 |

**The three records at speed 20** were logged at minute 151.6 and took 8.4 minutes. They arrived between the two stores' last snapshots, and both stores had them two minutes later.
The rule allows 8 minutes, which is inside the tail of single records, so this check will fail now and then until that tail is shorter.

**Speed 40 repeats the earlier failure**, down to the rules that it broke. The plant skipped no period, and until the first faults the machines had idle cores. Then:

1. Orders become overdue, and the historian floods each through the whole city, at eight frames from every site.
2. Datagrams rise from 1,100 to 4,400 for each simulated second, and the sites' machines are left with 6% idle.
3. A gateway then waits for a core for 46 to 69% of the time, where it had waited for 5 to 10%. It is never idle, uses 1% of a core, and sends one frame in each turn of its loop.
4. So more orders are overdue, and the state lasts until the crews stop.

The guesses before that measurement were the backhaul and the gateways' syncs. The round trip stayed at 3 ms, and a gateway spent 1% of its time in syncs.
With the same sites on twice the cores, the floods ended and lockouts were acknowledged again. In the field no controller shares its processor, so the controller was left as it is.
The one violation that remained is a historian that had every site's records after 800 s, but still called itself `catching_up` when its peer lost its disk. The cause is not traced; it may be the copy of the levels.

The next limit is the plant's machine. A site makes two to four reads and one write in each period, so that machine sends 81,000 segments a second at speed 40. Its tunnel then takes 88% of a core, and each of the two
threads of the Modbus server 64%. Reading a response in one call instead of two would save the controllers two system calls of five, but not a packet.

**After an overload the deployment recovers**, which the earlier runs had left open. At 100 operations a second, a machine of 600 sites managed far fewer syncs than they asked for, mostly those of the relays' spools.
The overload feeds itself. A late sample logs its meters, and late news logs two modes: there were 50,000 idle readings and 21,000 changes of mode, against 6,400 overflow records and 4,900 changes without the cap.
Records were up to 89 minutes late, and 18,000 commands were logged and then not sent, because their deadlines had passed. 25 minutes after the disks were fast again, delays were back to normal.
At the end both stores had every command and the same records, and the water balanced. Both missed catch-ups were of historians that were replaced during the backlog. In that run the check itself
took over half an hour to install the first replacement, since it synced a copy of every site's file; it now links them. On d9d2fd3c, records were up to 79 minutes late, and both historians were complete 26 minutes after the disks were fast again.

The same feedback is why [a cluster on one disk](cluster-plant-commits.md) never recovers at speed 240: there the overload does not end. It needs many sites on one disk, which no deployment has.

A rehearsal's PLCs answer for 5 to 10 s before the storm starts, with their clock at 0. Up to 154 sites of a run logged that the clock stood still, and then that it had recovered. That cause is from
reading the code; none raised an alarm.

## What it does not cover

- A disk that tears a block or lies about a sync. The power loss keeps or drops whole pages of 4 KiB.
- A power loss of the PLCs. The plant runs on, so they keep their boot counts and latches.
- The radio's delay and loss bursts, and the other items of [the earlier list](deployment-under-faults.md#what-it-does-not-cover).
- No small version runs as a test. A city of 80 sites takes three minutes as root, and its verdict depends on the tail above.
