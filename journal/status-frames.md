# The same statuses in fewer frames

## Problem

Statuses are a third of a storm's frames. In hours 1 to 3 of Lindmere's `cells`, a site sent 5.1 of them in each period of 80 s:

| frames for a site and period | |
| --- | ---: |
| new reports, 39 of 92 bytes full | 1.93 |
| blind repeats of late reports | 1.66 |
| other copies, mostly answers to polls | 0.84 |
| polls | 0.65 |

Relays already merge their senders' entries, and nothing is acknowledged. Half of the sites have no sender, so their frames cannot be
fuller. The limit is about 1.6 reports, each with 0.66 frames of recovery at 22% loss: 2.6. The gap is lateness. One loss makes an entry
miss the wave at every later hop, which happens to 45% of them, and a late report went five times.

## Options

`status_benchmark` with a counter of frames, on seed 1 or 2. The ages are those of the third hour.

| copies of a late report; their spacing; its hold | frames, thousands | age: mean, p99 |
| --- | ---: | --- |
| 5; 2.5 s; 5 s, as before | 1,090 | 94.4, 170 s |
| 4; 5 s; 3 s | 973 | 94.2, 175 s |
| **4; 5.5 s; 2 s** | 973 | 92.0, 170 s |
| 3; 6 s; 2 s, and a wave step of 5.5 s | 911 | 91.6, 170 s |
| 2; 5 s; 1 s, and that step | 877 | 90.0, 185 s |

Copies 2.5 s apart often fall in one loss burst, so four at 5.5 s are all lost less often than five were: 0.3% against 0.5%, by the
radio's model. Three copies save 6% more, but are all lost in 1.3% of the hops, which is [the bug](late-status-missed-more-periods.md)
that the fifth copy had fixed. Over 40 seeds of that test's chain, the worst age has a median of 235 s instead of 240, and a maximum of 300 s
instead of 290.

The gain is 10% of the status frames, so about 2% of the simulator's storm hours (estimated). Reaching the limit needs late reports
that the next hop expects, as a second wave. That was not built: each loss would then cost a whole wave of about 16 s.
