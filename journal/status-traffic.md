# Naming a crash in 3 minutes, and a level no older than 5

## Problem

Statuses went through the spools every 45 minutes, so a crash showed after an hour. Two thirds of the sites send no control frames.

## Design

Estimated for a link that loses 23% each way:

| option | cost for a site and period | verdict |
| --- | --- | --- |
| More statuses through the spools | a disk write at each of 5.5 hops, and about 3 frames | Retries wait for the next batch. An urgent item takes about 12 s a hop. |
| Send each report twice, unacknowledged | 2 frames | Loses a third over 8 hops, and cannot tell loss from a crash. |
| Report by exception, and call the rest unchanged | the liveness frames alone | The age shown would be inferred, not sampled. |
| Each report promises the next, and the receiver polls | 1.7 frames, plus forwarding | Chosen. The polls are the failure detector. |

The budget of 180 s is a period of 80 s, about 55 s of delay and polls, and 4.6 s a hop for an urgent report, which is sent six times.
The mode travels in the same frames: a site echoes it, and is polled until it does. It holds the historian's boot too, which replaced
the flood that asked for statuses and that some sites missed.

## Method

A temporary probe printed each entry as the historian verified it, and counted frames by type. Ages are sampled for every site each 10 s.

## The tail of the age

A generated city of 300 sites, hours 1.5 to 6. The first design had a status in every second report.

| variant | frames | p99, worst age, s | time over 300 s |
| --- | ---: | ---: | ---: |
| a wave step of 10 s | 221,000 | 300, 420 | 0.69% |
| 6 s, as in all rows below | 217,000 | 280, 455 | 0.38% |
| a late entry waits 10 s for the periodic report, not 30 | 220,000 | 275, 420 | 0.33% |
| that, and it is held for 2 s, not 5 | 225,000 | 270, 395 | 0.23% |
| a wait of 10 s, and a late report is sent three times, not twice | 237,000 | 250, 380 | 0.075% |
| a status in every report | 288,000 | 210, 375 | 0.010% |
| that, with late reports sent once | 264,000 | 240, 390 | 0.082% |
| in every report beyond 5 hops, and late reports three times | 306,000 | 210, 320 | 0.002% |

A late report that is lost is missed only at the next period, and two such misses break the limit at 160 s. A site 5 hops out still failed
the test in the last variant. Shipped: a status in every report, a wait of 10 s, and three copies.

Under 60 s bursts the first version made 9,766 failure reports in 4 hours on 300 sites, with 1.3 million frames. A monitor now stretches
its polls after each report that proves false.

## Control is unchanged

Any added frame changes the channel's draws, so one run proves nothing. Lindmere, `cells`, seeds 1 to 5:

| fast mode | river spill, m3 | mean | p99 news age, s |
| --- | --- | ---: | --- |
| disabled | 93,025; 94,882; 93,797; 93,570; 94,352 | 93,925 | 65, 65, 65, 65, 60 |
| shipped | 94,393; 93,180; 94,598; 94,135; 93,855 | 94,032 | 65, 65, 65, 65, 60 |

## The cost in CPU time: a miss

The aim was to stay within the released log path's time. `perf` samples of the functions of the log, upload, disk, statuses and
historian, for Lindmere's `cells` on one thread. The three ran at the same moment on an overloaded machine, and the later two are development
builds without the profile and link-time optimisation of the first, so compare the shares:

| program | whole run, s | log path, s | share | frames of the log path |
| --- | ---: | ---: | ---: | ---: |
| released | 18.8 | 1.6 | 8% | 0.8 million |
| with the fast mode disabled | 38.8 | 3.9 | 10% | 1.3 million |
| shipped | 42.5 | 7.5 | 18% | 5.4 million |

The 3 minutes alone need 108,000 reports an hour, and a storm is declared for 9 hours. The time is in the first functions to touch a
site's state, its report queue and its key, so it is probably cache misses and not instructions. Next to try: end the declared storm sooner,
have the simulator prefetch the sites that it has selected, and pack the report queue by bytes. A study that shows no dashboard could also do
without the fast mode.
