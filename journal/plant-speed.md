# Speed of the native plant

**Problem.** A passive day of Lindmere must be 80 times faster than EPA SWMM, which takes 155-195 s here, and the whole
closed loop has only four times that budget. The day is 34,560 steps of 3,374 links and 3,195 nodes.

## Design

- Blocks of 16 links or nodes as arrays of floats, and no branch in the flow laws. The kernels are compiled for SSE2,
  AVX2 and AVX-512 and chosen at run time. They use only exactly rounded operations and our own `pow`, so all three give
  the same bits. The C library's `pow` remains in doubles that are then rounded to floats: when the tables are built, and
  for a functional storage shape in losses and rules. We have seen no difference come of that.
- A link reads 8 bytes from each end. Nothing else is gathered from the network.
- A node keeps its current segment of the area table in its block, where depth from volume is one square root. It
  searches only when the volume leaves the segment: about 1% of the time spent.
- Nodes are in depth-first order, so a thread's slice is a district. Integer sums commute, and the rare floods and
  overdrafts are settled serially in node order, so results do not depend on the slices.

## Changes

Six hours of `cells` on one thread, the least of five alternating runs **on a loaded machine**. Differences under about
15% are within its noise.

| change | before, s | after, s |
| --- | ---: | ---: |
| run each kernel in stages over 8 blocks: one conduit is a chain longer than the reorder window | 0.388 | 0.237 |
| build gathered vectors in registers; the compiler went through the stack and stalled on each load | 0.338 | 0.293 |
| apply each node's first inflow and outflow in one sweep; run runoff's substeps across blocks | 0.286 | 0.225 |
| look sections up by loading rows and transposing, not by permuting tables: AVX-512 | 0.189 | 0.212 |
| the same: AVX2 | 0.309 | 0.284 |
| the same: SSE2 | 0.815 | 0.652 |

The last is a trade. A table of 32 entries is one instruction with AVX-512 and seven with AVX2, and permuting also needs
every conduit of a block to have one shape. That made `user2`, with 43 surveyed sections, slower than SWMM (1.7 s
against 1.6 s), and then needed a second path for mixed blocks. Rows serve every shape and processor with less code.

What did not help:

- Splitting the scatter into one loop for each end, or reading four indices ahead. We guessed that loads were waiting for
  the addresses of earlier stores; the profile did not move.
- The middle stores ([plant-storage.md](plant-storage.md)) cost about a third. They were a fault's repair, and stay.

## Roofline

With AVX2 the conduit kernel is about 700 instructions for 8 conduits, 430 of them on the four vector pipes: 110 cycles,
or 33,000 for a step. Orifices, nodes, transfers, pumps and runoff add about 22,000 by the same count. At 3.5 GHz that is
16 us a step, or 0.55 s a day. The state is about 0.6 MB, so it streams from the second-level cache, and on a processor
with 512 KB of it, from the third.

On a quiet 32-core EPYC with AVX2, before the change to rows, `hydraulics_benchmark` gave these for 24 h, as the median
and range of three runs:

| city | threads | s |
| --- | ---: | --- |
| Lindmere | 1 | 1.49 (1.44-1.52); 2.33 with SSE2 |
| Lindmere | 2 | 1.38 (0.88-1.39) |
| generated, 2,400 sites | 1 | 1.74 (1.71-1.77) |
| generated, 24,000 sites | 1 | 19.0 (18.8-19.1) |
| | 2, 4, 8, 16 | 10.9, 7.5, 5.8, 5.0 |
| Bellinge, 6 h | 1 | 0.15 |
| Hoboken, 6 h at 0.5 s | 1 | 0.55 (0.53-0.57) |

Timed alternately with that version, the final solver takes 1.38 s (1.38-1.42) for Lindmere against 1.47 s (1.45-1.51),
2.14 s with SSE2, 0.14 s for Bellinge and 0.51 s for Hoboken. That is 2.5 times the estimate above, which assumes that
all four pipes are always full. The conduit kernel is half of the time, and scalar code a third: transfers, infiltration,
pumps, and copying results into the model's order.

A step has two barriers, and at Lindmere's size a second thread barely pays for them, so a slice had at least 1,500
links. At 24,000 sites the serial parts set the limit. The next section changed both.

## Second round: inside the closed loop

**Problem.** The closed loop has 8 s on one thread and 2.6 s on 16, and the hydraulics were 10% of a 20 s run and the
whole critical path of a parallel one. Every change below leaves the results bit-identical: the passive ledgers of
Lindmere, a generated city and 29 public models equal the old ones, and `user2` changed only with the reader's size codes.

**Method.** The machine was a shared Zen 5 on which one core can be 60% slower than the next. So the variants ran at once,
pinned to one core, with the AVX2 kernels, and each simulated minute counts its least time of five runs. "Evicted" writes
3 MB between periods, as the sites do. Each row is against the one above.

| change | alone | evicted |
| --- | ---: | ---: |
| eight stages for a conduit instead of five, and five for an orifice instead of three; table offsets are stored a stage before they are loaded; both vectors of a block are unrolled | -11 to -14% | the same range |
| runoff supplied by vector loops in batches; staged kernels for stores and subareas; a vector kernel for each node's first transfers; losses out of the conduit block; link volumes read on demand | -7 to -10% | the same range |
| each stage prefetches part of the next batch | -5%, +7% | -2%, -9% |
| depths read in the solver's own order; transfers and depths in parts of 400 nodes; stopped pumps skipped | 0% | -4% |
| all, against the start | -16% | -29% |

The prefetch was timed twice. In the closed loop, a node that leaves its
area segment misses the cache twice; prefetching all such nodes of a step in two passes took that from 0.45% of the run's
profile to 0.21%. On a quiet Zen 3, `hydraulics_benchmark` now takes 1.08-1.39 s, against 1.38-1.42 s on an earlier day.

What did not help:

| option | result |
| --- | --- |
| Cache each conduit's current rows of the depth tables, as nodes do | 0 to -6%, for 24 more bytes a conduit |
| The same for the section tables too | -2 to -12%, but +3% at 24,000 sites. The 80 bytes raise the state from 560 to 750 kB, which this machine's 1 MB level 2 cache hides and a Zen 3's would not. Left out. |
| Batches of 4 blocks | -4 to +9% |
| Nine or ten stages | within 1% |
| `-fschedule-insns`, `-mtune=znver3` | -2% and 0% |
| Huge pages for the heap | no change in the plant's share of the profile |
| Loading four scatter indices ahead, again suspecting that loads wait for stores | twice as slow in isolation |

The conduit kernel is now about 515 instructions for 8 conduits, 190 of them for the gathers. `llvm-mca` gives 166 cycles
on Zen 3, or 0.5 s a day, against 110 if no instruction waited. Fewer would take coarser tables.

### Threads

Links were sliced by their own count, so a thread's orifices and pumps lay in other threads' districts, and a fifth
fork-join copied every depth into the model's order, which sent each cache line to every thread. Links now follow their
nodes' slices, the copy is gone, and rounding the inflows is sliced too. Microseconds a period, on the shared machine:

| threads | 1 | 2 | 4 | 8 | 16 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Lindmere | 76 | 42-67 | 37-45 | 34-35 | 30-34 |
| 24,000 sites, before | 1,080 | | | | 196 |
| 24,000 sites, after | 1,000 | | | | 132 |

A slice therefore has at least 200 links. On 16 threads Lindmere's work is 5 us, and the rest is four fork-joins and the
cache misses between core complexes. A flag for each thread in place of the pool's shared counter gained nothing. On the
quiet Zen 3 a day takes 0.70-1.01 s on 2 threads and 0.71-0.80 s on 4 or 8, which is less gain than running the whole step
on one thread beside the radio's frames ([simulator-sweep.md](simulator-sweep.md)).
