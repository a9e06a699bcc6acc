# Figures and details that left the manual

The fixes had added 4,800 words to the manual of c8044460. These passages were figures of earlier commits, or details that no user acts on.
They stand here as they were at aaf836dc, and were not measured again.

## From `docs/cluster.md`

Earlier commits gave these, which have not been repeated. `benchmarks/cluster_speed.py` measures one launcher on your own machine.

| run | deadlines missed | river spill against `stormmesh run` |
| --- | ---: | ---: |
| 320 generated sites (seeds 3 to 5), 6 h, `--io modbus`, 4 cores, speed 40 | 0 | +0.4% to +2.6% |
| Lindmere `cells`, 6 h, `--io modbus`, 8 cores, speed 30 | 12% | +3.4% |
| 1,000 machines, on an earlier transport | 6 of 6.4 million | |

## From `docs/control-room.md`

These are from Lindmere's `cells` storm in the simulator, by [this method](status-traffic.md), and predate two changes that send more frames.

| measurement | median | p99 | worst |
| --- | ---: | ---: | ---: |
| from a crash to its report, 194 crashes | 130 s | 176 s | 195 s |
| from a PLC's failure to its alarm, all 2,400 sites at once | 75 s | | 115 s |
| age of a site's newest status in the storm | 90 s | 180 s | 330 s |

Five sites were falsely reported down in four hours.

## From `docs/deployment.md`

One 6-hour rehearsal of `generate --sites 320 --seed 3` ran at speed 40 on eight virtual machines. At the storm's peak, a limit was lowered, a relay added, a gate revoked,
every program restarted and PostgreSQL failed over. `tests/rehearsal/check_rehearsal.py` found no broken promise; for P4 it checks leases only. River spill rose from 3,228 to 3,722 m3,
mostly because a rebooted gate waits for a new grant.

## From `docs/several-historians.md`

That run lost no packets. With 22% loss between sites, 5% on the backhaul and failing sites, a restarted historian was complete after 3 to 11 simulated minutes, with an empty, old or intact disk
(six restarts in [one run of Lindmere](../docs/deployment.md#figures)).

## From `docs/study.md`

On Lindmere in 2014 (`benchmarks/long_record.py --unbroken-seeds 2`, commit f5c4a2a9), 60 segments of `passive` differ from an
unbroken run by 0.01% in river spill, 0.3% in flooding, and 3 in a count of 364 spills. Their mismatches sum to 13,903 m3. Under `mesh`
(commit 3cb40b1b) the segments spill 1,247,602 m3, between the 1,236,271 and 1,254,483 of two unbroken radio seeds. Their flooding is within 0.5%
of both, and their count is 173 against 174 and 175.

## From `docs/performance.md`

[Siting](../docs/siting.md) with `--gates 5 --candidates 30` on one storm of `generate --sites 2400 --seed 4242` makes 175 runs in 5,600 s of workers' time: 858 s with `--jobs 8` on a loaded
machine, in one search without the profile. It confirms one gate, which saves 806 m3 with a standard error of 242.

## From `docs/historian.md`

These are three runs on 32 shared cores, at load averages near 30, 155 and 370.

| measurement | result |
| --- | --- |
| size | 6.3 GB, growing by 1.1 GB a year |
| start, 12 times | median 1.6 s, worst 2.1 s; 1.8 to 2.8 s of CPU time |
| longest time between commits, which are 1 s apart | 1.0, 2.1 and 2.2 s |
| the same during `revoke` | 1.1, 1.5 and 2.0 s; 2.0 s with the repair of an old record, at a load of 157 |
| `/api/state` with 50 viewers | 300 kB; median 1 ms; p99 3, 15 and 38 ms |
| `report` of a month, 4 times at loads of 22 to 158 | 5.2 to 6.5 s, of which 2 s wait for the stopped historian; 5.1 to 6.7 s of CPU time |
| `export` of a month with every level | 12 s |

## From `docs/mesh.md`

| `slots-urgency` | 5, 20, 40 s | 4.0 million | |
| `csma-urgency` | 5, 20, 45 s | 4.0 million | 3% collide |
| `csma-eager` | 5, 20, 40 s | 74 million | 39% collide, and logs are late |
| `slots-periodic` | 30, 60, 105 s | 3.2 million | |
| `csma-periodic` | 50, 100, 175 s | 3.2 million | 20% collide |

## From `docs/log.md`

A spool that is over half full marks its frames, and so does each relay on its route. Those sites then forward items and commits at once, with up to 10 frames a second, until 3 minutes after the backlog has gone. All sites do so after a historian's start.
Control frames always go first.

The records of orders pass a backlog. An eighth of each spool is reserved for urgent items, and a relay repeats one with an order every 2 s, ahead of the others. While a site sends its ring again, its new records go first too.
The historian holds such records out of the views until the earlier ones arrive, and acts on their orders at once.

## From `docs/log.md`

These times are from the start of a historian, at 10% loss each way. They are the ranges of three runs of `benchmarks/backhaul_transfers.py`, on a tmpfs and 4 shared cores of an AMD EPYC. At 1 Mbit/s, one run reached 85 to 90% of what the link delivers.

| round trip | read 1.23 million records, a replica that is 91% full | write the window to an empty one |
| --- | ---: | ---: |
| 20 ms | 7 to 10 s | 12 to 14 s |
| 300 ms | 23 to 24 s | 16 to 19 s |
