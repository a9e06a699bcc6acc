# The plant does not wait for its disk

## Problem

At speed 120 on 32 idle cores, `4e84ad9` missed 0.26% of deadlines with three quarters of the cores idle. All misses fell in one
window of 10 real seconds, and the plant skipped 6 periods. It synced its journal before each period's samples, on the disk that
2,400 sites also use. The slowest such sync later measured 74 ms, and a period lasts 42 ms. One slow sync cost every site a
deadline.

## Options

| option | verdict |
| --- | --- |
| Send without the sync | Breaks P3: a site could log a total that a resumed plant lacks. |
| Send the last durable totals with fresh depths | Keeps P3, but a command's echo has no older form that is true. |
| Commit on a thread, and withhold only the messages that show a new total, command or epoch | Chosen. Boots share commits too, where each batch had blocked its shard. |

A checkpoint still blocks the plant, so it waits for a period whose commit was prompt.

Samples can now be ahead of the journal. A resumed plant lacks the last heartbeats, so it may have tripped an actuator that
its predecessor showed as driven. It therefore ignores answers to samples from before its own start. Found by reading.

## Measured

One run each, on the 32 cores. The second also has the changes of cluster-wakeups.md and an outage of a tenth of the sites, so
this change's own gain was not isolated.

| commit | speed 120, 6 h | speed 180, 1 h | speed 240, 1 h |
| --- | ---: | ---: | ---: |
| `4e84ad9` | 0.26% | not run | 93% |
| `a0833ae` | 0.060% | 0.90% | 31% |

## What is left

Almost all remaining misses are in the first 10 real seconds. A count of every `fdatasync` showed why. In the first two simulated
minutes all actuators move every 10 s and sync twice for it, once for the command and once for the outcome, while the relays sync
the boot records of 2,400 sites. That is about 15,000 syncs in 150 s, against about 5 a second once it has settled in dry weather.
At speed 240 the run does not recover: late news changes modes, each change is a record, and the disk stays saturated.

Two cuts were not made. An outcome could share the next command's sync, which would halve the log's part. A relay could sync
once a batch instead of once a cycle, but then a city-wide power loss that destroys one disk could lose a minute of records that
had left their site. In the field each site has its own flash, so neither matters there.
