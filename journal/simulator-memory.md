# One thread: the closed loop is bound by memory and by its own breadth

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

## What is left

The profile is flat: no function has more than 10%, and frames account for over half. Fewer frames is the one large lever, and
it costs news age, which ranks higher (`send-schedule.md`). Untried: splitting each controller's large arrays from its hot
members so that a site fits one page, and profile-guided optimisation.
