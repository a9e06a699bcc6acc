# Where a study's time goes

Ten years of Lindmere took 1,226 s against a target of 600, and only the totals were known. The question for a borrowed machine was: with 32 cores that run
nothing else, when do the workers of a whole decade finish, and do they compute or wait?

## The table

Commit 3cb40b1b from `make programs`, one run on a 32-core virtual AMD EPYC (family 25, model 17) that ran nothing else. `benchmarks/long_record.py` prints the
timeline, and `benchmarks/profile_shares.py` divides its `perf record`. The measured rain could not go to that machine, so this rain is **synthetic**: 776 mm a year in
127 spells, against the gauge's 750 mm in 115. A year of it has 209 million decisions, and the gauge's 2014 has 211.

| | time |
| --- | ---: |
| **the study** | **1,025 s**, and 32,053 CPU s |
| **the limit** | **300 s**, so the study takes 3.4 times that |

The limit is 133 x 10^12 instructions at 4 a cycle on 32 cores of 3.5 GHz, an assumed clock. The counts are Cachegrind's, as differences between two lengths of run, with the AVX2 kernels:

| | instructions a day | misses of a 2 MB cache a day | days |
| --- | ---: | ---: | ---: |
| `mesh` awake | 181 x 10^9 | 1,680 million, or 6.2 MB each period | 310, from the decisions |
| `mesh` at rest | 15.7 x 10^9 | 76 million | 3,342 |
| `passive` and the warm-ups | about 6 x 10^9, the plant's part of a day at rest | few | 4,140 |

Those misses are 50 TB. With 32 processes at once, each read and wrote an array of 8 MB at 13 GB/s, which gives 120 s. The disk took 8.6 GB at its peak.

| phase | starts at | 50% done | 90% | the last | tail |
| --- | ---: | ---: | ---: | ---: | ---: |
| input and commissioning | 0 s | | | 6 s | |
| the hydrology pass, beside the segments | 0 s | not recorded | | about 150 s | |
| 488 segments of `mesh` | 6 s | 600 s | 881 s | 961 s | 80 s, which `passive` fills |
| 488 segments of `passive` | | 983 s | 1,019 s | 1,024 s | 5 s |
| **the 32 workers** | | 1,023 s | 1,024 s | 1,024 s | under 1 s |

| the cores until 90% of the workers had finished | share |
| --- | ---: |
| computing: in the program; in the kernel | 94.7%; 3.5% |
| waiting for the disk | 0.3% |
| idle | 0.6% |
| taken by the host | 0.9% |
| sending | none: the workers are local processes |

| computing, by part | share | | computing, by cause | share |
| --- | ---: | --- | --- | ---: |
| the sweep and the sites' hosts, with the controller code that is inlined there. Two fifths of it loads their state | 28.5% | | `mesh`, as if always at rest: 4.3 s a day | 49% |
| controllers | 17.6% | | `mesh`, for being awake: 6.3 s for a million decisions, or 42 s a day | 41% |
| plant: routing; devices and meters; runoff | 16.9%; 5.9%; 4.4% | | `passive`: 0.9 s a day | 10% |
| log, statuses and historian | 14.3% | | segments that ran again | 0 |
| kernel; C library; other | 3.3%; 3.0%; 1.1% | | | |
| audit and evidence | 2.5% | | | |
| radio, without what is inlined in the hosts | 2.3% | | | |
| commissioning and input | under 0.1% | | | |

The two costs of `mesh` are a least-squares fit of the 488 segments' times to their days and decisions, with a residual of 9 s in a mean of 59.
The first includes the plant, and each segment's warm-up, boot and audit. A year of the measured rain on a loaded Zen 5 gave each part within 5 points of these shares.

**Why the last were last:** they were the shortest segments of `passive`, of 3 to 4 s, which the scheduler keeps for the end. The longest segment took 204 s and ended at 267 s.
So a decade has no tail and no waiting, and only less work for each core can shorten it. A single year does have a tail, because its longest segment is most of its time.
