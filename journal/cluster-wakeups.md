# How often a controller process wakes

## Problem

At 60 times real time, 2,400 processes receive 28,800 samples and about 27,000 frames a second, and send about 13,000
broadcasts in slots that last 170 us of real time. An early prototype measured 80 us of CPU for a datagram that wakes its
receiver, against 28 us for one drained on a timer. A profile of the first version agreed: `ppoll`, the scheduler and the
UDP path took nearly all the time, and the controller, the cipher and the log hardly showed.

## Options

A frame leaves at the start of its hop delay and is stamped with its slot. So a process can sleep, then run the site's events
in order, each at its own simulated time, provided that what it sends late is still in the neighbour's socket before the
delay ends. Samples arrive on a second socket and wake it at once, because they have a deadline.

| option | wake-ups in a 5 s period | controller CPU |
| --- | --- | --- |
| wake for every datagram, arrival and slot | 1, plus 2 for each frame received and 1 for each sent | not built |
| a fixed tick of 1.75 s | 3 | 99.0 s |
| sleep until 1.8 s after the next known event, and at most 2.7 s | 2 when idle | 78.4 s, 21% less |

Both rows are the first 15 minutes of Lindmere at 20 times real time, run side by side on a loaded machine. Over the whole
storm on 50 machines the figure fell from 1,890-1,920 s to 1,480-1,490 s; the control law changed between those two builds
too. The cost is late frames: 366 against 722, from about 155,000 broadcasts.

The third row rests on one observation. A frame that is not yet in the socket was built at most 1.8 s ago, so it takes effect
no sooner than 1.2 s from now, and its forwarding may itself be 1.8 s late. The first guess was that frames would dominate.
They do not: the average site sends one in 10 s, so idle wake-ups were the cost.

A process that wakes more than 1.8 s after it planned to does not run the missed events in their past. That would be safe,
like a slow network, but it would hide a real pause from the controller and make an overloaded machine fall further behind.

With no hop delay there is no slack, and the limits are those of a 0.4 s delay. On a city of 24 sites that cost 1 s of news
age: p99 16 s against the simulator's 15 s.

## The roofline, and a second round

On 32 idle cores (Zen 3, virtual), `4e84ad9` ran the storm at speed 120 with 0.26% of deadlines missed, on 7.3 busy cores. Each
sample cost 2.8 datagrams, about 2.2 wake-ups, 102 us in the controllers and 23 us in the plant.

| resource | floor | measured at `a0833ae` | speed that it would allow |
| --- | --- | --- | ---: |
| wake-ups | 1 for each sample | 1.58 | |
| datagrams | 1 sample and 0.17 answers, plus frames | 2.5 | |
| CPU | 24 us to receive a sample, 21 us to send it | 92 and 25 us beside it; 76 and 23 us on 32 idle cores | 670 on 32 cores |
| disk, whole storm | 1 sync for each cycle that logs or relays | 776,000 block writes; the disk takes about 30,000 a second | 800 |
| disk, first 150 s | the same | about 15,000 syncs, of about 3 writes each | about 100 |

The CPU floor is a program of 2,400 processes that only block in `recv`, run beside the cluster on the same 8 cores. So the plant
is within 20% of its floor, and the controllers within 4 times, frames included. 42% of their time was in user space, with no
hot function: `clock_gettime` and `malloc` led, because a process wakes with nothing in its caches or TLB.

Each row is a pair of runs side by side on 8 loaded cores: Lindmere, 6 minutes at speed 20, with the logs in memory. The pairs
drain for different times, so the CPU is divided by the samples or, in the first five rows, the frames. Noise is about 4%.

| change, by itself | controllers' CPU | verdict |
| --- | ---: | --- |
| link the controller statically | -16% | kept |
| only a fixed address, with shared libraries | -4% | dropped |
| round timers down to a grid of 0.2 s | -11% | kept |
| a timer slack of 0.15 s instead | -9% | dropped: the grid needs no system call |
| `SCHED_BATCH`, so that no controller preempts the plant | 0% | dropped |
| sites that forward no news or grant sleep until their sample | -8%; 2.22 to 1.66 wake-ups | kept |
| one datagram for all frames of a wake-up, without padding | -3% | kept: it also takes packets off a real network |

Together, on the 32 cores: 102 to 76 us. The controller's own code changed between those two commits too. Late frames fell from
5,979 to 2,433, and p99 news age stayed at 66 s. The wrong guess was that a quarter fewer wake-ups would save a quarter: a timer
on the grid is much cheaper than a datagram from another core.

One wake-up a period for every site was rejected on paper. The hop delay is shorter than the period, so news would get older.

## The first minute

The first Lindmere run missed 35,511 deadlines at 40 times real time, all in its first 10 real seconds. At the first sample
every site allocated its log and synced twice, and the plant's own sync queued behind them.

| change | deadlines missed at the start |
| --- | --- |
| none | 35,511 at speed 40 |
| allocate before the start, by writing zeros so that later syncs change no metadata | about 8,000 at speed 20, with two runs at once |
| also hand over sample 0 before the clock starts, which replaced the early allocation | 0 at speed 20 |

These were single runs on a loaded machine, so only the last step's result is clear-cut.

## The plant

Its samples go through up to 8 sockets, each with a thread that lives for one period. That needs no lock around the water,
and took 0.3 to 0.6 of a core at speed 60. Samples are spread over 1.5 s, owners first, so that no queue sees 2,400 at once.
Only actuator sites answer. cluster-plant-commits.md has its disk, and cluster-sample-bundles.md its network.

Before the second round, 8 cores held speed 60 with 0.016% missed and failed at 90 with 63%. A 32-core machine that other work
kept at 85 to 100% load missed 8.5% at speed 60, even at raised priority. A busy hypervisor does the same: with 22% of the cores'
time withheld, speed 120 missed 2.9% where an idle host had missed 0.06%. That run was not repeated.

## A real gate moved half as often

The plant first dated a command by its arrival, say T + 0.1 s. The guard then saw only 9.9 s at the sample of T + 10 s, and
would have held every second decision, which the simulator never shows. Found by reading. Commands are now dated by the
period in which the water feels them, and the arrival time decides only expiry and the age of the data.

## Overload

With 59% of deadlines missed on a saturated machine, P4 broke 21 times, and it broke again on 50 machines after a partition
(4 times) and a pause (12 times). In the two cases examined, a gate was closing from a hardware trip under the label `mesh`,
far above its holding. The control law now labels that move `safety`. After that, a city of 200 sites pinned to one core passed
the audit with 49%, 91% and 99% of its deadlines missed, and so did Lindmere at speed 600 with 89%. The plant also ignores a heartbeat that comes too late to
carry a valid command: otherwise a slow controller would keep the hardware from taking over.

The independent check, written later, found the P4 violations of those two 50-machine runs too. It also found what the audit
had passed: in every run on real machines that it was given, 65 to 96 commands held water back at a true depth just above the
limit, because the guard trusted a noisy reading. The guard now keeps a margin, and the fault list was repeated on 50 machines
with no violation from either check. The runs on 250 and 1,000 machines were not repeated.

## Earlier figures from one machine

On 8 cores at `0c1d015`, speed 60 missed 0.016% of deadlines and speed 90 missed 63%. 
`faults.toml` there at speed 60 passed the audit and spilled 90,012 m3 in 6 hours. It missed 2.4% of deadlines,
pauses included, with latencies of 0.95, 5.2 and 32.8 s.

On 32 cores, with a tenth of the controllers losing power:

| speed | 60 | 120 | 120, busy host | 600 |
| --- | ---: | ---: | ---: | ---: |
| deadlines missed | 0.014% | 0.060% | 2.9% | 89% |
| violations of P1 to P4 | 0 | 0 | 0 | 0 |
| latency p50, p99, worst | 0.3, 0.8, 7.6 | 0.4, 1.1, 16.6 | 0.8, over 10, 78 | over 10, over 10, 251 |
| the same in the outage | 0.35, 2.8, 4.1 | 0.4, 2.7, 4.9 | 0.9, 3.7, 6.2 | over 10, over 10, 131 |
| river spill, m3 | 89,939 | 89,772 | 89,254 | 209,392 |
| CPU for each sample in controllers, plant, us | 85, 28 | 76, 23 | 113, 34 | 64, 11 |
| largest private memory of a controller, kB | 244 | 256 | 252 | 296 |
| share of the cores that the hypervisor withheld | 2.2% | 0.2% | 22% | 6% |
| commit | `a6f7b1d` | `a0833ae` | `a6f7b1d` | `a6f7b1d` |

Three more runs at speed 120 on `9809b92`, with an idle host, missed 0.021%, 0.020% and 0.027%.
