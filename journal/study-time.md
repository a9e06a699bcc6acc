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

## What was changed

Every change leaves the results bit-identical: the evidence of `cells` and of two dry days, and `study.json` of half a year. **Together they do not shorten a decade measurably.**
Commit 89556712 ran alternately with itself less these changes, three times each, on a 32-core EPYC (family 25, model 1) whose host had other tenants. Seconds, in the order of the rounds:

| | without | with |
| --- | --- | --- |
| July to December 2014: the study | 158 (the host took 14%), 118, 119 | 80, 82, 86 |
| its workers: 50%; 90%; the last, in the second round | 62; 69; 117 | 64; 70; 82 |
| 90% of its segments of `mesh`, which is what a decade depends on | 107, 64, 66 | 65, 67, 69 |
| its CPU time | 2,865, 2,048, 2,109 | 2,193, 2,275, 2,343 |
| `cells` with every actuator in control, 1 thread | 19.3, 20.1, 19.5 | 18.7, 18.8, 21.2 |
| the same, 16 threads | 5.3, 5.3, 4.9 | 5.1, 5.2, 5.5 |
| `cells` under `passive` | 1.14, 1.18, 1.14 | 1.04, 1.05, 1.05 |
| a dry day, with commissioning | 6.8, 8.0, 7.1 | 6.7, 6.3, 6.9 |

| change | gain by itself |
| --- | --- |
| the last segments divide the idle slots among them as threads | the tail above, from 48 s to 12, for a tenth more CPU time. A decade has no tail |
| the level switches keep their depth's index, and the peak depths use AVX2 | 135 million of 4,651 million instructions in 12 dry hours of `passive`. It is the only change in the row of `passive` |
| a site's disk under 32 kB stays in memory at midnight | not separated. The peak disk of a year fell from 5.8-6.3 GB to 5.4-5.6 |
| the spool and the bad-sector flag lie beside the site's state, and a reading is filtered in place | not separated. The profile had 0.7% and 2.7% there. With the row above, 0.6% in the next table, which is noise |

The first version of the threads divided the slots among the *running* segments. At the start those are few, because the others wait for the hydrology pass, which the
spinning threads then delayed. A year's bulk became 7 to 11% slower in three of three rounds, and the year only went from 141 s to 136. Waiting segments now count too.

## What failed

Eleven variants ran at once on 32 cores, each about six times a round, on three days of October 2014. These are the mean seconds of `mesh`, with standard errors of 0.5 to 1 in the first round and 1 to 2.5 in the others.

| variant | rounds | mean |
| --- | --- | ---: |
| 3cb40b1b | 60.7, 39.1, 45.7 | 48.5 |
| with the last two changes above | 60.8, 37.2, 46.7 | 48.2 |
| and the profile and link-time optimisation for the plant and all of the simulator | 61.0, 45.3, 41.5 | 49.3 |
| and for the historian's ingest and the audit. The rows below add to this one | 60.1, 39.3, 42.8 | 47.4 |
| `-march=x86-64-v3` | 61.0, 43.1, 43.4 | 49.1 |
| huge pages for the whole heap | 58.9, 39.2, 43.7 | 47.3 |
| at rest, load each selected busy site in one pass | 59.7, 42.0, 43.2 | 48.3 |
| the same, and prefetch only the next site | 61.0, 37.5, 46.0 | 48.2 |
| prefetch the next partition at each visit | 57.9, 42.9, 43.0 | 48.0 |
| load the selected sites, and never a whole partition | 61.1, 41.5, 42.8 | 48.5 |
| load no quiet site ahead | 60.7, 40.0, 47.7 | 49.5 |

None is outside the noise, so none was kept. The same programs took 60 s in one round and 40 in the next: the host's other tenants matter more than any variant.

- **The training run** was suspected of missing the rest. It has 472,564 decisions, of which 138,591 are in dry weather, and a mesh that can rest. Another training run was not tried.
- **Memory bandwidth** was the next guess, since a mixed run would hide a variant that moves fewer bytes. But 32 copies of one variant took 18.5 to 19.2 s for 4 h of `cells`, whether it loaded partitions, sites or neither ahead.
- **Fewer segments on more threads**, so that the state fits the caches: 8 runs on 4 threads took 10.3 s, and 32 on one thread 18.5 s, which is 2.2 times the throughput.
- **Taking `passive`'s results for the long dry spells of `mesh`** was not built. We estimate a fifth of the decade, after the extra boots, and the controllers would not run or be audited for over half of the record.

## What stands in the way

- **600 s allow 19,200 core-seconds. `passive` and being awake already take 16,500**, which leaves 0.7 s a day for the rest of `mesh`, less than its plant alone. So both states must become cheaper.
- **The instructions run at 1.2 a cycle, and no function but the loads and the conduit kernel has over 4%.** An awake period touches 6.2 MB, which is six times a level 2 cache. A decision misses the instruction
  cache 480 times. Every site must pass each period before the plant's next step, so no site can stay in the cache for two.
- Twice the limit therefore needs fewer decisions, frames and statuses, which changes results, or the law in stages across sites, which ends the rule that the simulator runs the field program's code.

Not measured: the Dask path on several machines, and the table above for a whole decade after these changes.
