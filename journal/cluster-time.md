# Where the time of a storm on many machines goes

A storm of 6 hours on 500 real machines takes 203 s, of which the paced storm is 180 s. The network's limit for that storm is 108 s. The limit is the
packet rate of the plant's machine; the controllers' machines are 89% idle. **1,000 machines were not available; 500 was the most.**

## The question for real machines

One machine can run 1,000 launchers, but its loopback has no packet limit, its launchers share one disk and one page cache, and nothing on it
loses power. So it cannot answer these:

1. What is the shortest sample period in which the plant's machine reaches 999 separate peers, and how close does a storm come to it?
   `cluster-thousand.md` guessed that the queue on that machine set its p99, and did not measure it.
2. Do P1 to P4 hold over the evidence of 1,000 disks when a tenth of them really lose unsynced writes at the storm's peak, together with a
   partition and a destroyed machine? No run of that size has been audited on the present transport.
3. Do 1,000 different processors commission the same city, bit for bit? Each launcher runs the hydraulic trials itself.

The first depends on the number of peers and the other two on the number of machines.

The runs below answer them for 500 machines.

## Method

`benchmarks/cluster_scale.py` prints all of these tables from each launcher's `timeline.jsonl`, from `/proc`, and from the audit of every machine's evidence.
The machines were virtual: 8 cores for the plant, 2 for the historian, and 498 of one core with 4 or 5 controllers each. User-space tunnels joined them,
with an MTU of 1,500 bytes and a round trip of 2.5 ms. Their hosts had other tenants, who took a varying share of the cores ("stolen").
The code is 675c4cfe, built without a profile and a few commits before its rebase, unless a row names another.

**The limit.** Each period needs a datagram to every machine and an answer from it. `fan_out_benchmark` does only that, with 530 bytes out and 100
back. In three trials a period of 25 ms kept the p99 round trip under 15 ms, and one of 20 ms built a queue of 28 to 72 ms. An earlier trial
passed only 30 ms. So 4,320 periods take at least 108 s, at speed 200 and 40,000 packets a second. It is no hard wall: the tunnel batches once
it has a queue, and lost nothing at 12 ms. Commissioning adds 2.4 s on the fastest machine, and 312 simulated seconds of log upload by radio add
1.6 s, so the whole job needs 112 s.

## The table

Lindmere `cells`, 6 hours, 2,400 controllers, 500 machines, speed 120, no fault. This is the second of two runs; the first also took 203 s, and missed 2.7%.

| | measured | limit | ratio |
| --- | ---: | ---: | ---: |
| whole job, s | 203 | 112 | 1.8 |
| storm, s | 180 | 108 | 1.7 |
| deadlines missed | 2.5%; 0.11% after the first 30 minutes | | |
| sample to actuator, p50 and p99, simulated s | 2.2 and over 10; 2.15 and 4.6 after the first 30 minutes | 0.44 and 1.8, the bare round trip | |

| phase ended, real s from the launch | 50% | 90% | last | why it was last |
| --- | ---: | ---: | ---: | --- |
| start-up: commissioning | 3.7 | 5.0 | 12.7 | a slower machine: the same work took it 12.6 s, and 23% of its core was stolen in the storm |
| joining | 4.6 | 5.6 | 13.4 | the same machine |
| booting | 4.7 | 5.7 | 13.6 | the same machine. All wait for it, and the storm starts at 15.5 |
| storm | 195.6 | 195.6 | 195.6 | paced by the clock |
| draining the logs | 196.6 | 196.8 | 198.0 | the modelled radio; the simulator also takes about 300 simulated seconds |
| exporting evidence | 198.9 | 199.1 | 199.5 | more work: the historian's machine closes its store |
| collecting evidence, 29 MB | 200.0 | 201.0 | 201.8 | more work: it sends that store, with 52% of its cores stolen |
| audit | | | 203.0 | one machine |

| share of the storm | computing | sending | disk | waiting |
| --- | ---: | ---: | ---: | --- |
| a controller | 0.20% | 0.37% | 0.09% | 99.3%, for its next sample or slot |
| the plant, of one core | 0.7% for the water | 24% | 7%, on its own thread | the rest, for the clock and the answers |

| machine | user | kernel | disk wait | stolen | idle | packets a second |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| the plant's | 4.4% | 16% | 0.4% | 8.7% | 70% | 34,000 |
| the historian's | 3.9% | 15% | 1.2% | 52% | 29% | 1,300 |
| a controllers' | 1.7% | 4.3% | 0.3% | 4.3% | 89% | 250 |

The mean way from sample to actuator is 21 real ms: 5.7 until the sample's turn to leave, 5.7 out, 0.17 in the controller and 9.7 back.
So the guess of `cluster-thousand.md` was right: the queues of the plant's machine set the latency. Log syncs, the historian and the gateways do not.

95% of the misses fell in 10 real seconds, early in the storm, and hit every machine. The plant's constant work of sending then took 2.3 times as
long, and both directions queued. Three of the four long runs had such bursts. Stolen time is the likely cause, since the one short trial that missed
25% had 30% stolen, but it was not sampled within a run. The two machines that missed most had 25% of their core stolen, against a median of 3%.

## The fastest clock

One run each on the 500 machines, of the first 18 to 30 minutes.

| speed | 60 | 100 | 120, seven runs | 150 | 180 |
| --- | ---: | ---: | ---: | ---: | ---: |
| deadlines missed | 0.006% | 0.02% | 0.04 to 0.09%, and an eighth of 25% | 0.12% | 1.4% |
| sample to actuator, p99, s | 1.7 | 4.35 | 3.05 to 4.65 | 4.55 | 7.05 |

The columns up to 120 include the code before the change of the plant's threads. No speed that was tried missed nothing. At speed 60 the worst answer took
260 real ms, three periods; a clock that tolerates that is under speed 20, and was not run.

## Faults at the storm's peak

Both runs were at speed 60. In each, 50 machines with 240 sites lost power, 23 machines were cut off, one was destroyed and replaced with an empty
disk, and the inlet's controller was killed for 10 minutes. Durations are simulated, and approximate because a fault took seconds to reach every machine.

| | `cells`, 6 h | `frontal`, 7 h, commit e6119a02 |
| --- | --- | --- |
| launchers; network | 500; as above | 1,000; round trip 12 ms, jitter 4 ms, 1% loss each way |
| power loss, partition, destroyed machine, minutes | 28, 34, 110 | 15, 20, 80 |
| P1, P2, P3 | held | held |
| P4 | no violation in 454,024 checks; 1,279 lost their evidence | none in 422,159; 1,394 lost theirs |
| gap records; applied commands among them | 4; 0 | 4; 0 |
| deadlines missed | 0.44%; 677 of 10 million outside the partition | 4.7%: 1% by loss, and most in an early burst |
| sample to actuator, p50 and p99, during the faults, s | 0.95, 2.05 | 1.75, 2.6 |
| the same, otherwise | 1.05, 2.6 | whole run: 1.95, over 10 |
| river spill, m3 | 176,739 | 93,512 |
| without faults: on the machines; in the simulator | 176,022 and 176,731; 176,578 | not run; 91,600 |
| `passive` | 210,926 | 233,557 |

Only answers that arrive have a latency, so a dead site lowers the load and not the percentile. `cells` was a poor choice: 78% of its releases are
the hardware's own, so faults cost nothing. In `frontal` the mesh holds the water, and the faults and the network cost 1.3% of its saving.
Every machine of every run wrote the same audit manifest, so their commissioning agreed.

## What was changed

**A wrong answer.** A fault-free run listed 1,505 `final_fallback_sites`, where the simulator lists none. The cluster counted relays, which never
expect downstream state, and did not count a site for being down. It now follows the simulator's rule.

**Idle launchers.** The first run of 1,000 launchers on one machine, which other work saturated, missed 8.6% at speed 10. The launchers used 9 cores and the
controllers 3. Each launcher had five threads that woke 50 or 100 times a second. They now sleep until their work is due.

Its log syncs also took 650 ms, on a disk that 1,000 launchers each tried to sync 7 times a second. That was not fixed, since a real machine has its own disk.
The runs below therefore kept their files in memory. They had a virtual machine of 32 cores to themselves, and ran the first 12 to 30 minutes without the storage trial.

| 1,000 launchers on one machine | speed | launchers' cores | deadlines missed | p99, s | stolen |
| --- | ---: | --- | --- | --- | --- |
| before (ab3468e1), alternating with the next | 60 | 11.8, 11.6, 12.2 | 38, 0, 495 | 2.95, 1.05, 3.4 | 16%, 4%, 26% |
| after (b29a16d3) | 60 | 2.1, 1.9, 2.2 | 0, 0, 0 | 0.95 each | 1 to 2% |
| e6119a02 | 120 | 2.6 | 0 of 691,200 | 0.95 | 0.3% |
| e6119a02 | 200 | 4.7 | 18% | over 10 | 29% |

So the fastest clock without a miss on one machine was 120; nothing between 120 and 200 was run.

**The plant's threads.** Eight threads each woke for every machine's bundle. Alternating runs of 24 minutes at speed 120:

| threads; tick, simulated ms | the plant's cores | deadlines missed | p99, s | stolen |
| --- | --- | --- | --- | --- |
| 8; none (before) | 0.68, 0.65, 0.62 | 25%, 0.05%, 0.04% | over 10, 3.3, 3.05 | 30%, 2%, 1% |
| 8; 100 | 0.53 | 0.06% | 4.65 | 8% |
| 2; none | 0.39 | 0.04% | 3.1 | 1% |
| 2; 100 (kept) | 0.34, 0.33, 0.35 | 0.04%, 0.07%, 0.09% | 3.35, 3.45, 4.65 | 3%, 2%, 7% |

It halves the plant's CPU and gains no latency. One earlier pair had shown p99 falling from 4.1 to 2.6 s, which was a wrong lead: latency follows the stolen share.

| also tried, one run at speed 100 | result |
| --- | --- |
| clock requests and reports five times less often | 8% fewer packets, and no fewer misses. Dropped |
| samples spread over 3.2 s instead of 1.5 | the network's part fell from 10 to 3.5 ms, and the wait to leave rose as much. Dropped |

Each machine writes the same 1.7 MB manifest, so 1,000 directories hold 100 times the other evidence. The benchmark sends only its digest.

## What stands in the way

A period puts about 1,400 packets through the plant's machine, against 1,000 in the limit: 498 bundles, 780 separate answers, and the clock's traffic.
Bundling the answers would save about a fifth, but one controller's slow sync would then delay its neighbours' commands. A tree of relaying machines would
go below the limit, but one machine's failure would then take the sensors of others, and the rig exists to test failures. Neither was built. A deployment has no
such bottleneck, since each site reads its own PLC.

Start-up waits for the slowest of 500 identical commissionings, 13 s against a median of 4. Sending the plant's result to the others would remove that, and 6% of the job.
