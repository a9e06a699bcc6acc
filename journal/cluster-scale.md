# Clusters of 1 to 1,000 machines, up to the first release

These runs were in `docs/cluster.md`. They predate the present control law and log protocol, so they are history: they show where the
limits lay, and what each kind of real fault cost. The 32-core table is of commit 723307f.

## One machine with 32 cores

```sh
python3 benchmarks/cluster_speed.py --speed 60 120 600
```

This runs the first 6 hours of Lindmere's `cells` storm, in which a tenth of the controllers lose power for 5 minutes at the
peak of the rain. The machine was a virtual AMD EPYC (Zen 3) with one virtual disk. Each column is one run. Latency is from
sample to actuator, in simulated seconds.

| speed | 60 | 120 | 600 |
| --- | ---: | ---: | ---: |
| deadlines missed | under 0.0001% | 0.036% | 84% |
| violations of P1 to P4 | 0 | 0 | 0 |
| latency p50, p99, worst | 0.3, 0.55, 4.2 | 0.4, 1.05, 19.0 | over 10, over 10, 240 |
| the same in the outage | 0.3, 1.4, 3.1 | 0.4, 2.55, 4.0 | over 10, over 10, 103 |
| river spill, m3 | 89,545 | 89,569 | 209,384 |
| CPU for each sample in controllers, plant, us | 76, 25 | 72, 24 | 65, 13 |
| largest private memory of a controller, kB | 252 | 248 | 292 |

Speed 120 keeps about 6 cores busy, and needs them at once: a period lasts 42 ms. The first limit is the disk, which all sites
share here. In the first two simulated minutes every actuator moves and every site uploads its boot, and the syncs for that
are the likely cause of almost all misses on an idle machine. A machine that misses over 1% warns every 10 s, as at speed 600.

## Speed, deadlines and load by machine count

The first 6 hours of Lindmere's `cells` storm, one run each, on the commits that the table names. They have not been repeated on
the present code, which sends fewer datagrams.

```sh
stormmesh cluster examples/lindmere/cells.toml --out run --duration-h 6 --trace --speed N \
  --hosts hosts --host-index I --historian-host 1 --dedicated
```

The machines were virtual, joined by user-space tunnels with an MTU of 1,500 bytes and a round trip of 2 to 3 ms or more. Their
processors differed by up to a factor of 2. Spill is compared with `stormmesh run` of the same commit. Latency is from sample
to actuator, in simulated seconds.

| machines (cores of each; of the plant's) | speed | deadlines missed | latency p50, p99, worst | spill | cores used by controllers, plant | clock error | commit |
| --- | ---: | ---: | --- | ---: | --- | ---: | --- |
| 8 (2; 3) | 60 | 0.006% | 0.85, 2.4, 12.3 | +0.4% | 3.9, 0.31 | 1.3 ms | `0c1d015` |
| 50 (1; 3), with clock steps and a historian outage | 60 | 0.021% | 1.05, 1.95, 14.2 | +1.0% | 4.1, 0.27 | 8.3 ms | `a596608` |
| 250 (1; 4), scattered | 60 | 1.8% | 2.0, 4.25, 9.5 | -0.2% | 5.2, 0.38 | 3.6 ms | `d8b61c2` |
| 1,000 (1; 8) | 40 | 1.4% | 1.3, 2.55, 8.9 | -0.3% | 4.0, 0.30 | 4.8 ms | `cb9a6cd` |
| 126 (1; 8) that run 1,000 hosts' launchers; historian with the plant | 60 | 0.005% | 1.5, 3.0, 12.2 | +0.1% | 3.6, 0.65 | 3.5 ms | `a0833ae` with the patch of `ec711cc` |

The historian used under 0.02 cores. With hundreds of machines the limit is the packet rate of the plant's machine. Only the
last row sends a machine's samples together; the others sent 480 datagrams for each simulated second, and the sites at the end
of each round got theirs late. The last row has the datagrams of 1,000 machines, but not as many network peers.

`stormmesh audit` found no violation in any of these runs; in the last it checked P1 to P3 only. The others predate the guard's
margin for sensor noise. On those with 50 or more machines, the [independent check](../tests/independent/check_run.py) found 65
to 96 commands that held water back while the true depth was just above `max_depth_m`; the rest were not checked.

## Faults on 50 machines

The same storm at speed 60 on commit `3549757`, with real faults between 1.5 and 4 hours into it. The audit and the independent
check found no violation in any of the three. The simulator spills 86,910 m3 without faults.

| faults | spill, m3 | latency p99, worst |
| --- | ---: | --- |
| power loss on the historian's machine and on 10 others; one machine replaced with an empty disk | 87,495 | 2.2, 13.3 |
| wall clocks stepped by up to 2 days; 10 machines cut off one way, then both ways | 87,008 | 2.35, 28.8 |
| 10 slow disks; 10 machines paused; power loss on the plant's machine | 93,827 | 2.1, 9.4 |

The next table has each fault in a storm of its own, from earlier commits, with the limit on the independent check given
above. The simulator spilled 89,704 to 89,844 m3 there without faults. Durations are simulated. Recovery is from the end of
the fault until the last affected site's `mode` record leaves the fallback. A partition's end is known only to within about
2 minutes.

| fault, at about 2 h 50 min | spill, m3 | recovery, s | latency p99, worst |
| --- | ---: | ---: | --- |
| power loss on 10 machines, 10 min | 90,606 | 52 | 2.95, 18.6 |
| 10 machines cut off one way, then both ways, 10 to 12 min each | 91,895 | 104 | 2.55, 48.5 |
| 10 machines paused, 11 min | 91,472 | 69 | 2.5, 19.7 |
| 2 machines destroyed, and replaced after 51 and 96 min | 90,854 | 36 | 2.25, 17.0 |
| 10 disks at 50 operations a second, 20 min | 91,293 | 65 | 2.45, 121.5 |
| wall clocks stepped by up to 2 days, and power loss on the historian's machine, 15 min | 90,721 | 0 | 1.95, 14.2 |
| power loss on the plant's machine, 2.5 min | 99,549 | 102 | 2.5, 13.6 |
