# One storm's main loop: the table, and why its targets are missed

**Problem.** Lindmere's `cells` may take 17 s on one thread and 4.5 s on 16, and no longer on 32. Beside [commissioning](commissioning-speed.md), that leaves
about 13 and 3.3 s for the rest. **Only the target for 32 threads is met.** The run takes 25.6, 5.6 and 5.2 s. Every change here leaves all output files
byte-identical but for the wall time.

**Method.** Times are from a quiet 32-core EPYC virtual machine with 512 kB of level 2 cache a core, with the programs of `make programs` and temporary
cycle counters around each phase and in each thread. Its host has other tenants, and equal runs differ by up to 15%. Instructions are Callgrind's, for the
sample periods of the first 3 h. CPU times are of the first 5 h, with the variants at once on one core of a loaded Ice Lake.

## Where the time goes

Seconds of one run each: the median by total, or the faster of two for the first column. Before is 9a942366. After is bbe1cb6c, which also has the faster
commissioning and a new upload protocol. Two other single-threaded runs shared the machine with the second column.

| phase | 1 thread, before | after | 16, before | after | 32, before | after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| input and commissioning | 6.85 | 5.83 | 5.25 | 1.25 | 6.52 | 1.43 |
| set-up | 0.16 | 0.16 | 0.17 | 0.14 | 0.25 | 0.15 |
| historian's tick, with its commits or the wait for them | 1.01 | 1.16 | 0.63 | 0.72 | 0.61 | 0.65 |
| sweep of the sites, until the last thread has finished | 15.46 | 16.23 | 1.82 | 1.68 | 1.76 | 1.72 |
| *of that, until half have; until 90% have* | | | *1.17; 1.66* | *1.13; 1.54* | *0.86; 1.09* | *1.21; 1.54* |
| *of that, the mean thread computes* | | | *1.20* | *1.13* | *0.80* | *1.18* |
| sweep of the border sites | | | 0.24 | 0.24 | 0.41 | 0.25 |
| historian's ingest, evidence | 0.17 | 0.21 | 0.17 | 0.22 | 0.21 | 0.20 |
| hydraulics | 0.97 | 1.05 | 0.51 | 0.50 | 1.01 | 0.25 not hidden |
| meters and recording | 0.35 | 0.40 | 0.36 | 0.43 | 0.45 | 0.10 not hidden |
| log drain, closing the historian | 0.22 | 0.22 | 0.13 | 0.17 | 0.16 | 0.17 |
| audit | 0.28 | 0.30 | 0.22 | 0.24 | 0.33 | 0.23 |
| **total** | **25.5** | **25.6** | **9.5** | **5.6** | **11.8** | **5.2** |
| range of all runs | 25.5-26.2 | 25.4-26.4 | 8.9-10.2 | 5.5-5.8 | 10.8-14.4 | 5.0-5.2 |
| limit | 8 | 8 | 2.5 | 2.5 | 2.0 | 2.0 |

**The limit.** The first 3 h have 18 billion instructions and are 22% of the sweep, so the day has about 83 billion. That is 5.9 s at four a cycle and an
assumed 3.5 GHz, and commissioning's limit adds 2.1 s. On 16 threads the critical path is an even share of today's sweep (0.97 s), the hydraulics (0.5),
commissioning's limit (0.55), and the start and the end (0.45). On 32 the share halves.

**Waiting.** No thread sends, and no timer singles out the disk. On 16 threads the mean thread sweeps for 1.2 of the 4.3 s after commissioning. It waits
0.55 s for the slowest sweep, 0.7 s for the historian's tick, and most of the rest for serial phases. The sum of all threads' sweeps is only a fifth to a third above
one thread's, so misses between cores are not the large unexplained part that we took them for. The tick and the tail of the sweep are.

**Why the last threads are last.** A partition's mean work is 0.8 to 1.4 times the mean of all, with the root's highest, but the slowest thread changes from
period to period with the frames that arrive. Replaying the partitions' times from the loaded machine with the best assignment of the previous 10 minutes gave 1.24 s for 1.32 on 16 threads,
against a mean of 0.90. So that was not built.

## The plant beside the frames, a third time

[Two attempts](simulator-sweep.md) had gained nothing. We guessed that the heavier frames of today would hide the plant's step. Seconds after commissioning,
one figure for each run. Rows of the second column are comparable only with each other, and likewise those of the third.

| threads for the sites + the plant | with a barrier after the samples | the last sample releases the plant |
| --- | --- | --- |
| 16 + 0 | 4.5 | 3.9, 4.2 |
| 15 + 1 | 4.3, 4.0 | |
| 14 + 2 | 4.1, 4.5, 4.2 | 4.0, 4.0 |
| 12 + 4; 11 + 4 | 4.0 | 3.7; 3.9, 4.2, 4.0 |
| 16 + 2; 16 + 4 | 3.8, 3.8 | 3.7, 3.5, 3.6 |
| 28 + 4 | 5.2, 4.6 | |
| 8 + 0; 7 + 1 | | 4.3; 5.1, 4.8, 4.9 |
| 6 + 0; 5 + 1 | 5.2; 5.4 | |

The guess was half wrong. The step is hidden, but Lindmere has 32 partitions, so a thread that is taken from 16 leaves another with three instead of two.
That costs what the overlap gains, and on 8 threads more. So `divide_threads` gives the plant only threads that would not shorten the largest share.
It also omits threads that would each have one of more than 16 partitions: with 32 of them the last finished at 2.2 times the mean.

A site that resumes from a pause sends its commands in the middle of a period. Such a period runs in the old order.

## Each change's gain

| change | gain by itself | cost |
| --- | --- | --- |
| spare threads for the plant; with the audit's and the set-up's changes | the table below | a thread that yields in a loop during the samples |
| vectorising loops of a fixed length. The profile's options had turned off all vectorising, which the rain map's comments relied on | 3.3% of the instructions; 1.5 to 4.7% of the CPU time in four pairs; none on a generated city | |
| training on three cities. In the one before, a single site stored water, against 317 of Lindmere's | 1.4% of the instructions; 1.3 and 1.6% of the CPU time; none on a generated city | three training runs of 300 sites for one of 400 |
| no initialisation of eight actuators' readings and requests in each decision; rain maps by words; the actuators' readings loaded with the partition | 1.7% of the instructions. The CPU time changed by +3, -3 and +4%, with other commits in between, so **no gain is shown** | |
| the audit's three searches for spans at once, and at most 16 threads; the manifest beside the set-up | audit 0.33 to 0.22 s on 32 threads, and 0.18 to 0.24 s on 16 against 0.22 to 0.26; set-up 0.03 s | |

All together, against the parent commit 3ec95db9, alternately. The new program still had its timers. Seconds, as the median and range of three runs.

| case | threads | before | after |
| --- | ---: | ---: | ---: |
| `cells` | 1 | 26.1 (24.7-27.1) | 25.6 (25.4-26.4) |
| the same in an earlier series, alone on the machine | 1 | 26.7 (25.0-27.4) | 25.0 (23.6-27.1) |
| `cells` | 8 | 6.9 (6.8-7.3) | 6.9 (6.8-7.1) |
| `cells` | 16 | 5.6 (5.6-5.6) | 5.6 (5.5-5.8) |
| `cells` | 32 | 6.6 (6.0-7.8), with 161 CPU s | **5.2** (5.0-5.2), with 81 |
| `generate --sites 2400 --seed 9001` | 1; 16 | 21.9 (20.1-22.6); 4.7 (4.6-5.2) | 21.3 (20.7-21.6); 4.6 (4.5-4.7) |
| 400 sites | 8 | 2.01 (1.96-2.12) | **1.54** (1.48-1.82) |
| 60 sites | 8 | 0.90 (0.89-0.98) | 0.92 (0.86-0.93) |
| 24,000 sites, 6 h, one run | 16 | 33.6 | 33.1 |
| five dry days | 1 | 22.2 (22.1-23.8) | 22.7 (22.0-22.9) |
| five dry days, one run | 32 | 14.0 | **11.0** |
| four runs of 400 sites at once on 8 cores, one round | 8 each | 4.1 to 5.2 | 5.0 to 5.9, **slower** |

So the gain is outside the spread only where threads are spare. ThreadSanitizer found no race in the tests of thread counts, with the simulator, the pool and
the plant's devices instrumented.

## What stands in the way

- **One thread** is 3.2 times its limit. The sweep runs about 1.4 instructions a cycle, and Callgrind's simple predictor misses one branch in 86 instructions.
  On the EPYC, loading a partition's 160 kB is 9.5% of the sites' time, and no other line has 2%. By instructions no file has 6%. The target needs a
  third of the run gone, which means fewer frames, decisions or trials, and so other results. In this storm the mesh rests only from hour 18, and
  hours 12 to 24 cost 3.4 s, where they cost 1.2 s at c8044460. Why it rests later was not traced.
- **Sixteen threads** are 2.2 times their limit, and 1.1 s over the target. The largest avoidable part is about 0.5 s in the tick. While a receipt is
  pending, `Historian::handle_tick` needs the archive right after a commit has begun, and so the writer thread overlaps nothing. We inferred that from the code and from
  hours 6 to 12, whose ticks take 0.3 s with the writer and 0.4 s without. Sending receipts as of the last finished commit would remove the wait, but changes when they leave.
- The tail of the sweep, 0.55 s, needs smaller partitions that idle threads can take. That changes the order of the evidence rows and of the historian's input.
- Ingest and meters are 0.65 s of serial work unless threads are spare.
