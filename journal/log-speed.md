# The cost of the log, the upload and the historian

**Status.** Partly replaced. Statuses no longer pass through the spools ([status-traffic](status-traffic.md)), and orders follow their route ([orders-in-parallel](orders-in-parallel.md)).

## Problem

287,000 records a day took about a sixth of the closed loop. The aim was a quarter of that, 0.7 s. **It was missed**: the
cost fell by about half. All times are `perf` samples of Lindmere's `cells` on one thread of a shared, loaded
machine, with the compared programs running at the same moment. They are good to about 10%.

## Counts

From temporary counters, for 24 h:

| | before | after | after, for each record |
| --- | ---: | ---: | ---: |
| upload frames sent | 973,000 | 833,000 | 2.9 |
| of those, with no item or poll | 127,000 | 87,000 | 0.3 |
| upload frames delivered to a controller | 2,152,000 | 1,019,000 | 3.5 |
| statuses | 137,000 | 99,000 | 0.3 |
| items appended to spools | 1,577,000 | 1,333,000 | 4.6 |
| items sent, repeats included | 2,586,000 | 2,202,000 | 7.6 |
| uplink cycles run | 1,448,000 | 898,000 | 3.1 |
| disk reads | 3,775,000 | 3,121,000 | 10.8 |
| disk writes | 2,261,000 | 1,675,000 | 5.8 |
| syncs | 579,000 | 576,000 | 2.0 |

An item is stored at six sites on average. A frame and its acknowledgement each arrive 77% of the time, so it is sent 1.7
times at each hop. What remains is 2.7 million visits to state that was last used a minute earlier, and each costs a few
dependent cache misses. The instructions are the smaller part. At 0.7 s, with 0.4 s of it in the historian, a visit would
have about 110 ns: one miss.

## Fewer frames

Delay is from a record's time to the newest record stored before it. The first four rows pass commits down only on
acknowledgements and have the address filter.

| variant | frames | cycles | delay p50, p99, s | verdict |
| --- | ---: | ---: | ---: | --- |
| a batch every 60 s | 898,000 | 930,000 | 230, 545 | |
| 120 s | 757,000 | 737,000 | 280, 810 | no |
| 180 s | 698,000 | 645,000 | 315, 1,050 | no |
| 300 s | 643,000 | 567,000 | 350, 1,480 | no |
| 60 s, each commit announced at once | 984,000 | 1,033,000 | 230, 540 | |
| and idle statuses every 45 minutes, not 30 | 871,000 | 913,000 | 230, 545 | |
| and commits announced with the next batch | 824,000 | 887,000 | 230, 550 | shipped |

The guess was that a batch five times as long would save three quarters of the frames. It saves 28%, because commands are
sparse and statuses do not depend on it. That does not pay for five times the records lost with a disk.

Never announcing commits was shipped for ten minutes. News then moves one hop for each exchange, so a quiet site learnt of a
commit hours late, claimed too little in its status, and was not refilled after the historian lost its disk.

Statuses are retransmitted, so the dashboard does not need two periods to call a site silent. The period rose and the
alarm stayed at an hour. A refill would then have started later, so a restarted historian asks for statuses.

## Cheaper visits

| change | gain |
| --- | --- |
| Address bits in each frame | Deliveries fell by 45%. |
| No cycle for an empty batch; a site sleeps until its next status | Uplink cycles fell by 29%, and sensor sites no longer leave their idle range each minute. |
| Hot and cold state | The three parts keep 88 bytes inline, where they had 11 kB. Not timed alone. It made the upload's own visits colder. |
| Two flat extents for a simulated disk, and no write cache at a site that no fault can reach | The disk's functions fell from 1.26 to 0.72 s. |
| No spool header: the newest slot says what is in use | A write less for each sync. The disk fell from 0.53 to 0.39 s, in a pair where an unchanged function was also 16% faster, so about 0.06 s. A real sync writes one page instead of two. |
| Prefetching the disk object and the receive windows with the state | About 0.15 s, measured with the medium's lines prefetched too, which is not shipped. |
| The disks' bytes in huge pages | **Failed.** The disk fell from 0.73 to 0.49 s, and the kernel rose from 0.66 to 1.46 s, zeroing the pages. |

All together, the functions of the log, the upload, the disk, the checksums and the historian fell from 3.74 to 1.96 s:
the upload from 1.65 to 0.86, the disk from 1.23 to 0.40, and the historian, with the audit's reading, from 0.63 to 0.54.
Their part of `memmove` and of the kernel is not counted. Other changes shrank the whole run from 29 to 14.6 s meanwhile,
which also leaves more of this state in the cache.

Not built: packing items in the spool without slots, which would touch a third of the lines, and merging statuses at
relays. Each was estimated at 0.1 to 0.2 s.

## The backlog became slower, twice

The test of a 4 h outage with 48-slot spools failed after the address filter, since senders had been learning of room from
frames meant for others. Over eight seeds the old code needed 3,360 to 4,330 s against the test's 3,600 s, so it had passed
by luck. A congested spool now addresses every neighbour, and a blocked sender polls after 10 s: 3,210 to 4,470 s. The real
limit was the window, of which each relay kept 16 slots for its own records. With 8 it takes 250 to 1,130 s.

Acknowledging a commit one period late took the catch-up after a 6 h outage from 19-29 to 38-47 minutes, on three seeds.
Committing early when a gateway was short of room had not helped, because the full spools are the small ones further up.
The historian now commits every 30 s while records over 20 minutes old arrive: 25-30 minutes on those seeds.

## The writer thread

A commit takes about 2 ms, and a sample period on 16 threads a small part of that. The historian is now two halves: the links, which
confirm receipt at once, and the archive, which decodes and stores a batch. A commit is acknowledged when the next begins.
Anything that needs the archive waits for the writer, so results do not depend on its speed, and one thread runs the same
schedule inline. Only pending orders and refills make a tick wait.

| 8 threads, alternating | wall time, s |
| --- | --- |
| commits on the main thread | 4.17, 4.52, 4.13 |
| on the writer thread | 3.52, 3.27, 2.85 |

Over the first 4 h of generated cities, the historian's functions take 0.095 s for 2,400 sites and 1.02 s for 24,000, with
10.3 times the records.

Closing the database still takes about 0.1 s on the main thread, in part for the index of runs. Without that index each
lookup by key in the `records` view would scan every run, so it stays.
