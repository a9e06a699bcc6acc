# Repacking the simulator after the redesign

**Status.** Partly replaced. Dry days were thinned by [rest-in-dry-weather](rest-in-dry-weather.md), and long runs are split by [study-segments](study-segments.md).

## Problem

With the new law, statuses and site loop, a development build took 40 s for Lindmere's `cells` beside the 12.5 s of the released,
profile-guided 723307f. `perf` put 7.4% in `CommandIssuer::observe`, 70% of that on its first load, and 3.6% in
`ReachEstimator::measure_pool`, 79% of that on one load from the commissioning record. The site loop had merged the two arenas of
`simulator-memory.md`, so a site's 2 kB of state lay between 8 kB of buffers again, outside the run that a partition streams.

## Method

The machine was overloaded, so the variants ran at once on one core, and the figures are user CPU seconds. Only figures in one row
can be compared. A comma separates repeats on other cores. Frame counts were equal within each row, except in the two marked *,
whose programs also differ by small changes of the control law.

## Kept

| change | case | before | after | gain |
| --- | --- | --- | --- | --- |
| hosts, law, mesh and an owner's commissioning record in the partition's run; log and uplink in a buffer arena * | `cells`, 2 h | 3.25 | 2.79 | 14% |
| the status link and the neighbour table beside the site, the newest report outside its ring, and the selected quiet sites loaded in one pass; with the next row | `cells`, 5 h | 8.85, 9.43 | 8.21, 8.61 | 8% |
| the trial run interpolates its one series once in a step, not at each node | share in `perf` | 0.12 s | | not timed by itself |
| the sensor noise inlined again: a second caller had ended its vectorisation * | dry, 5 h | 3.53, 3.12, 3.53 | 3.35, 3.01, 3.41 | 4% |

The core needs one call for all this, `Arena::get_buffer_arena()`, which returns the same arena on a board. No decision is skipped
that was not skipped before.

Profile-guided, whole days then took 1.37 times as long as on 723307f: 23.2 s against 17.0 s wet, and 16.7 s against 12.1 s dry.

## Rejected

| variant | case | without | with | verdict |
| --- | --- | --- | --- | --- |
| streaming a partition as four interleaved runs | dry, 5 h | 2.73, 4.01, 4.62 | 2.77, 4.01, 4.48 | noise |
| `CycleResult` as bit fields, against two store-forwarding stalls | the same | the same | 2.73, 3.97, 4.58 | under 1% |
| huge pages for the whole heap | dry, 5 h | 3.35, 3.01, 3.41 | 3.28, 2.91, 3.30 | system time rose by about as much |
| 10 kB more for frames in each partition's run | `cells`, 3 h | 3.67, 4.21, 3.99 | 3.66, 4.21, 3.95 | noise |
| prefetching the next partition at each visit | the same | the same | 3.62, 4.26, 4.00 | noise |
| prefetching the border queues | the same | the same | 3.55, 4.16, 3.89 | 2%, but as written it reads a queue that another thread fills |
| partitions of 150 sites; of 300 | the same | the same | 3.51, 4.09, 3.81; 3.44, 4.18, 3.78 | 4%, but 2,400 sites would use at most 16 or 8 threads |

## A dry day cannot be thinned

We guessed that most dry frames were the trunk's fast repeats. They are not. A whole day of `cells`, one seed:

| least gap between a site's dry frames | frames, million | news age p99, worst, s |
| --- | ---: | --- |
| as shipped | 16.15 | 65, 125 |
| 4 s | 15.92 | 65, 140 |
| the longest that keeps leases alive | 15.17 | 75, 185 |
| that, with storm intervals from the first alert on | 19.15 | 75, 185 |

The floor is the 60 s lifetime of a lease over lossy hops. Rain is invisible until its runoff arrives, so what is saved in dry
weather appears as news age at the start of each storm. A dry day at a third of a wet one needs sites that let their leases lapse
and run on default shares until a storm is declared. That gives up the p99 of 65 s, which ranks higher.

## Against the targets

Commit c64c975 and 723307f alternately, three rounds on a Zen 3 that ran nothing else. Seconds. EPA SWMM ran on two other cores
beside c64c975 only, which may have cost that some cache.

| case | 723307f | c64c975 | target | |
| --- | --- | --- | --- | --- |
| Lindmere, 1 thread | 10.2, 10.0, 9.9 | 15.5, 14.2, 15.9 | | |
| generated city, 1 thread | 10.2, 11.4, 10.9 | 15.1, 14.9, 15.2 | 20 times SWMM's 204 | missed: 13.5, from 18.7 |
| deep city, 1 thread | 22.0, 23.5, 23.8 | 17.5, 14.1, 15.0 | 1.25 times Lindmere | met: 0.97, from 2.35; 38 million frames, from 122 |
| 2,400 sites, 4 h | 2.3, 2.9, 2.6 | 4.2, 4.2, 4.6 | | |
| 24,000 sites, 4 h | 33.1, 33.7, 36.6 | 59.7, 54.5, 56.7 | 12 times 2,400 | missed: 13.4, from 12.8; whole days were not run |
| a dry day | 7.0, 7.0, 8.2 | 9.9, 9.7, 9.5 | a third of a wet one | missed: 62%, from 70%; 8.4 million frames, from 8.7 |
| Lindmere, 16 threads | 2.2, 2.4, 3.6 | 5.0, 4.4, 4.7 | | |
| a week of real rain, 16 threads | 11.4, 12.5, 14.3 | 24.7, 23.4, 24.4 | a year in 3 minutes | missed: 21 minutes, from 11, both extrapolated |

The deep city's gain is the mesh's, not this entry's. The `baseline` tag, timed beside 723307f on the same kind of machine, took 32.5 s for
Lindmere on one thread, 7.98 s on 16 and 2.41 s under `passive`, and 38.3 s and 8.96 s for the generated city.

One thread is 1.4 to 1.55 times slower than before, but 16 threads are twice as slow. That showed only here, because the machine of the
work above was too loaded to time threads, and it was not profiled. The suspects are the new serial work: the trial run (0.6 s), the
historian's verification of statuses, the release meter and the node history. It is the first thing to look at.

## What is left

The profile is flat. Of a dry day, control frames take about 30%, the cycles of sites at rest 21%, streaming the state 13%, and the
plant a sixth. A wet day adds 4.6 million status frames. Next, in order of expected gain:

1. Split a long run at dry spells. A year has 6.3 million periods, so 3 minutes allow 28 us for each, which is less than the barriers and the
   serial part of one period. It needs the evidence, the ledger and the historians of the parts joined, and was not built.
2. End the fast statuses before the mesh ends its storm: up to 6% of a wet day.
3. Stream the law's state only in periods with a decision, and skip a decision whose inputs have not changed: up to 2% and 4%.
