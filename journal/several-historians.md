# Several historians without a leader

**Problem.** With the historian's machine gone, operators had no lockouts and no view until someone edited two files and restored a backup. A PostgreSQL standby saved the data, but
needed a person to promote it, and the historian process was still one.

Records are immutable and keyed, and the PLC already serialises orders by version. So historians need no agreement. The difficulty was the gateway: its upload window, the
city's reporting mode and its replica each assume one other end.

## Options

Only the figures are measured. The rest is argued.

| option | result |
| --- | --- |
| One active historian on PostgreSQL under Patroni | Patroni 3.0.2, PostgreSQL 15, `synchronous_mode`, one etcd, all on loopback. From SIGKILL of the primary to the next commit: 22.4, 25.3 and 28.4 s at the default `ttl` of 30 s, and 18.5, 18.7 and 19.8 s at 20 s with `loop_wait = 2`. A dead standby stopped commits for 9.0 and 1.2 s, in one run each. A new historian process then still has to start and catch up, which takes up to 180 s for a release or an override. It needs three etcd machines, a second election for the historian process, and PostgreSQL in every pilot. The minority side of a partition takes no lockout. Lost. |
| Raft among the historians | Needs three machines to survive one, and refuses lockouts in a minority. Nothing here needs a total order. Not built. |
| Each gateway talks to one historian, which forwards to its peers | A peer's view then depends on the link between historians, and a failover has to read 16 MiB of replica before the first acknowledgement: 9 minutes. Not built. |
| The peer replaces the gateways' replicas | Less code, but with one of two historians down a record would have one copy less than today. Not built. |
| One shared replica on each gateway | Needs a single writer, which is a leader. Each historian got its own 16 MiB instead, and `Replicator` did not change. |
| The gateway sends everything to all, through a multiplexer outside the controller | Chosen. With one historian it is bypassed, so nothing changes there. |

## What failed

1. **Following one historian's acknowledgements.** The others were to notice skipped indices, call themselves "behind", and copy from a peer that was current. That took generations, three phases and
   a restart rule. At 10% loss, 3 of the first 40 seeds deadlocked: with the third historian dead, two survivors each waited for the other to be current. Now the gateway repeats an item until every
   historian that it has not dropped has it, so a lost datagram makes nobody behind, and all that state went.
2. **Dropping a historian after 50 s of silence.** An idle gateway makes one attempt a minute, so one lost datagram restarted a healthy historian: 10 of 80 seeds. It now counts uploads that another
   historian has answered. A dead backhaul then drops nobody either.
3. **Inferring the drop from the indices.** In seed 75 a historian returned from a partition, got a status report before any upload, and took a release by name for "nothing to release". The release
   was acknowledged, and the author's override stayed. The gateway now records the drop, and sends that historian only a notice. A release or an override also waits for the answer to a poll, because
   a paused historian's socket holds old reports.
4. **The search's own operator** repeated once in 5 s, and so always left a historian just before its poll was answered: 30 seeds that were no fault of the product. It now repeats twice in a period.
5. **The first check of the spools** counted an idle gateway, which takes minutes to make seven uploads and loses nothing by it. It now requires ten new items.
6. **"An override that was never sent needs no proof"** is false once a peer may take the same order. A planted bug exposed it: one store called an override `superseded` that the PLC had executed. With peers it now waits
   for the site's refusal.

## Smaller decisions

- **Status rounds.** A catch-up needs a status made after the boot, which a hash in the reporting mode proves. A gateway passes on the hash that changed last, and a historian accepts a peer's if that round began
  after its own boot. When both start at once, the later one's hash can lose. It then starts a new round after 180 s, which was seen once on 240 real sites, while the other served.
- **Epoch 1** is reserved in replicas that only their writer reads, so only the first historian grants it. A clock epoch is always safe.
- **Two gateways, one dead.** A peer that has read a gateway's log vouches for it, once its records are copied. That is as strong as the peer's own judgement.
- **Levels** have no sequence, so they are copied by time, behind a cursor that is stored with them and so rolls back with an old disk. Nearly all are there already. At first only that cursor existed, 30 minutes behind the present. When both disks of a pilot were replaced in turn, each after the phase was `running`,
  143 of 175 levels were lost. A second cursor, which is not stored, now follows the present, and the phase waits for the first pass.
- **Merging and page salvage stay.** Records from a peer, a replica, a ring and a backup all enter through `Archive::store_items` as items and absences. But with one historian the levels, alarm actions and
  records since the last backup that have left the replicas exist only in the damaged file. Deleting the salvage would lose them. With a peer it is never needed.

## Results

`benchmarks/historian_failover.py --sites 240 --speed 4`, one run at a load average of 25 to 40 on 32 cores, with 50 viewers and 8 clients. A client's 2.5 s count four times at that speed.
Median and worst time to the latch: 17 and 20 s without a fault, 27 and 31 s with the first historian destroyed, 24 and 29 s paused, and 29 and 33 s cut off. It was complete again after 77, 66 and 50 s.
None of 226 orders failed or was lost, and all 5,605 pages showed `running`. The manual has the run on 2,400 sites.

The search passed 300 new seeds of `--failovers` and 80 of `--historians` with `--orders` and `--epochs` on the final code, and 370 on earlier builds. In between, 11 of 500 seeds showed an override as `expired` after it had been
`superseded`. The cause was a rule that judged by the time of the replay, and they pass since its removal. Without the drop of a silent historian, 28 of 30 seeds fail on the spool. Without the copy, 24 of 30 end with different stores.
Ignoring the drop notice, or skipping the poll, failed only one seed of 30 each, and not for a stale release. So no planted bug guards those two yet; that needs a mix that aims releases at a historian's return.

To end the race of two rounds, a poll could carry its round's age, and the gateway would keep the youngest.

## Historians that start together

A site answers each status round once, and a gateway passes on the round of whichever historian it heard last. When that was the earlier one's, the later one could not use the answers, and started a round of its own after 180 s.
Records arrived on time, but its phase stayed `catching_up`. With two historians that started within a second of each other, 7 of 10 pilot runs had this, in either order: the slower one needed 210 to 344 simulated seconds.

| option | verdict |
| --- | --- |
| The gateway orders the rounds | It has only their hashes, so the poll's format would change. |
| Start a round at the first unusable answer | Every ordinary restart has such answers in flight, and a round costs 2,400 statuses. |
| Each historian adopts a peer's newer round, and the lower index starts one if neither is provably newer | Chosen. The order of the polls no longer matters. |

The opposite race needed a second change: answers to the later round reached the earlier historian before it had heard of that round. It now asks a peer that has booted at once, and not at its next tick.
Then all 10 runs took 32 to 79 s, and the two historians were within a second of each other.
