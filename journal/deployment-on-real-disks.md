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

AFTER_TABLES

## Raising the load

One run each, with seed 3 and no power loss unless noted. No run violated P1, P3 or P4, or changed a record.

| code | load | verdict | a record is stored after: p50, p99, s | lockouts pending after 180 s |
| --- | --- | --- | ---: | ---: |
| 9a942366 | speed 20 | passed | 34, 321 | 22 of 384 |
| 35e720c6 | speed 20, with power losses | **failed**: `stores_agree` 3 | 28, 272 | 12 of 395 |
| 9a942366 | speed 40 | **failed**: `catches_up` 6, `command_logged` 82, `final_record_kept` 7, `stores_agree` 100, `latch_listed` 2 | 51, 600 | 86 of 152 |
| two drafts of 35e720c6 | speed 40 | **failed**: `catches_up` 6, and 2 | 45, 737; 42, 841 | 105 of 198; 93 of 198 |
| 35e720c6 | speed 40, sites on 8 machines | **failed**: `catches_up` 1 | 41, 286 | 16 of 345 |
| 9a942366 | each machine's disk at 100 operations a second, minutes 27 to 102 | **failed**: `catches_up` 2 | 124, 4,432 | 24 of 106 |
AFTER_SLOW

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
took over half an hour to install the first replacement, since it synced a copy of every site's file; it now links them.

The same feedback is why [a cluster on one disk](cluster-plant-commits.md) never recovers at speed 240: there the overload does not end. It needs many sites on one disk, which no deployment has.

## What it does not cover

- A disk that tears a block or lies about a sync. The power loss keeps or drops whole pages of 4 KiB.
- A power loss of the PLCs. The plant runs on, so they keep their boot counts and latches.
- The radio's delay and loss bursts, and the other items of [the earlier list](deployment-under-faults.md#what-it-does-not-cover).
- No small version runs as a test. A city of 80 sites takes three minutes as root, and its verdict depends on the tail above.
