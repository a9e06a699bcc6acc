# One thread: the closed loop is bound by memory and by its own breadth

**Status.** Partly replaced. [site-loop](site-loop.md) and [simulator-repacking](simulator-repacking.md) replaced the two arenas and the prefetches.

## Problem

The first complete version took 56 s for a day of `cells` on a loaded machine, where EPA SWMM took 155 s and the budget was
therefore 7.7 s. The same run took 107 s a few minutes later, which pointed at the shared cache. The virtual machines have no
performance counters, so the evidence is `perf` timer samples and Cachegrind with a 1 MiB last level. For the first simulated
hour, set-up and drain included, Cachegrind counted 6.3 billion instructions and 79 million misses: 42 for each site and
period, and about 2,600 instructions for each frame.

A pointer chase over 8,000 cache lines took 5 ns a step when they were dense, 36 ns when each had its own page, and 19 ns with
huge pages in the guest. So the host maps small pages, and huge pages shorten a TLB miss without avoiding it.

## Changes

Measured on a 32-core AMD EPYC (family 25) virtual machine that ran nothing else, but whose host did. Three rounds, in turn.

Together, the first three changes below took the day from 23.3, 25.5 and 26.3 s to 20.7, 21.5 and 20.9 s. Each was later
removed by itself from the final code, for the first 6 h:

| variant | round 1 | round 2 | round 3 |
| --- | ---: | ---: | ---: |
| everything | 5.41 | 6.08 | 6.37 |
| without the idle test in one cache line | 5.50 | 8.89 | 6.36 |
| without huge pages for the sites | 5.67 | 8.42 | 6.16 |
| without prefetching | 5.58 | 7.88 | 6.88 |
| everything, and `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 4.94 | 6.92 | 5.68 |

The host was busy during round 2. In the other two, prefetching gains 3-7% and the other two changes at most 5%, which is
inside the spread. They overlap: prefetching hides the misses that the idle test avoids. The idle test left results
bit-identical. Huge pages for the whole heap gained 9-11% in those rounds, but only the environment can turn them on.

Other changes:

| change | gain by itself |
| --- | --- |
| discarding frames by address before the inbox | not separated; it is in both sides of every comparison above |
| link-time optimisation | 20.7, 21.5, 20.9 s to 20.2, 21.4, 18.6 s; inside the spread in two rounds, so not adopted |
| an inbox array inside each site | none: after one burst at boot, most had moved to the heap for good |
| received frames from a pool for each thread, in a sorted list, with more prefetching | 19.2, 20.0, 20.4 s to 19.1 and 18.6 s, with 3% fewer frames from other changes; little or nothing |
| gathering all totalisers once a period | none in the closed loop, and `passive` went from 1.2 to 1.6 s on a loaded machine; reverted |

After all this Cachegrind counted 5.5 billion instructions and 52 million misses for that hour.

## Wrong guesses

- That batched sweeps would give about 10 s, as estimated beforehand. That estimate priced the events and not the protocol:
  building, granting, encoding, decoding and tracing a frame.
- That the misses were the whole gap. The instructions alone, about 100 billion a day, need 8 s at three a cycle.
- That each hot miss in the profile could be removed by prefetching it. The time mostly moved into the prefetch instructions,
  which wait for the TLB.

## Second round: pack the state and stream it

The first round left 19.6 s on a quiet Zen 3, against a budget of 8 s. Each controller was 14 kB, of which a period touched about
20 lines on three or four pages, and hand-written prefetches named each hot member. A microbenchmark on the Zen 5 settled the
direction: over 4 MB a dependent miss costs 29 ns, and over 16 MB 166 ns, but reading in order costs 1 ns a line at either size.

So each part now takes its hot state from one arena and its buffers from another (`controller/arena.h`), and a district's tables,
frames in flight and busy sites are one run of memory. The sites that mostly sleep are elsewhere, and their readings are settled
in a dense array of `SampleFilter`s. A frame is written once, in place, and its listeners share it.

The variants below ran at once on one core, on three cores in turn; see `simulator-compiler.md` for why. Seconds for 2 h of `cells`:

| how a district gets into the cache | sample and frames in one visit | samples first, then frames |
| --- | --- | --- |
| not at all | 3.13, 2.83, 2.75 | |
| a few prefetch instructions for the next district at each visit | 2.78, 2.55, 2.45 | 2.46, 2.28, 2.21 |
| plain loads of every line, before its sweep | 2.39, 2.33, 2.30 | 2.26, 2.26, 2.14 (chosen) |

| other change | gain by itself | verdict |
| --- | --- | --- |
| a burst of prefetch instructions in place of the loads | -20%, -7%, -9% | rejected; the processor seems to drop many |
| on Zen 3, prefetching at each visit in place of the loads | 4% at 2,400 sites; none at 24,000 | rejected: it loses on Zen 5 |
| both | 2% at 2,400 sites on Zen 3; none at 24,000 | rejected |
| districts of 80 sites instead of 160 | 2.7%, 5.3%, 1.0% | 75 chosen; 38 is 6% slower |
| a district's border sites as soon as its neighbours allow, not after all districts | 2.7%, 2.7%, 0.6% | kept |
| reusing the first free block of frames, not the oldest | 0.5-1.7% | kept |
| prefetching the next site, the border queues or the plant's readings | about 1% each | rejected |
| running a site with no neighbour left through both windows in one visit | none | removed |
| sorting the sites by kind, for the branch predictor | none | removed |
| inverting a site's clock without a loop | -0.5%, 1.1%, 0.7%: within the noise | removed |
| selecting a link's loss state with a mask | -1.1%, 1.9%, 0.2%: within the noise | removed |
| collecting evidence every 2 minutes, and leaving sleeping sites out of snapshots | not timed | kept: both remove serial work |
| address filter, loss and delivery as three loops without branches | 1-2% in one comparison, none in the next | removed |

Together with the other parts' first changes, and before any frame was saved, the day went from 19.5, 19.7 and 28.5 s to 13.9,
20.2 and 13.7 s. The packing was not timed by itself: it needs every part's split at once.

### Wrong guesses

- That the hardware prefetcher would stream packed state by itself. With the old prefetches gone and the parts not yet split, the
  day took 48 s beside the old program's 31 s, and the first row above shows that packing alone is not enough either.
- That fewer visits must be faster. One loop for all samples and another for all frames beats one visit that does both.
- That the unpredictable branches of the radio could be bought off with batches. The lists cost what the branches had.

## What is left

A city of 240 sites now costs as much for each site as one of 2,400, so at that size the cache is no longer the limit. What
remains is about 12 million frames and 6.7 million decisions of irregular code. Fewer frames cost news age or spill, which rank
higher (`send-schedule.md`). The next step would be to vectorise the law across sites, which would end the rule that the
simulator runs the firmware's own code. At 24,000 sites a fifth of the time is streaming some 20 MB a period from main memory;
32-bit times in the hosts' state would shrink that.
