# The storm is bound by its instruction count

## Problem

A day of `cells` with every actuator in control had become 2.6 times slower than at 723307f, and several other interfaces were slower still. The targets
were that release's times on 1 and 16 threads, and 25 times EPA SWMM's speed. **Both were missed**: 22.5 s against 10.1, 5.6 s against 2.4, and 7 times SWMM.

## Method

The machines have no performance counters, and the development machine's load was 30 to 250 on 32 cores. So variants ran at once on one core, and counts are
Cachegrind's. Figures marked "quiet" are from a 32-core EPYC that ran nothing else.

## Where the time goes

We expected cache misses, as in `simulator-memory.md`. But the profile-guided program ran about 7 billion instructions for an hour of storm, which at
21 s a day (quiet) is over two a cycle. Even without any miss, 10 s would need half of them gone.

| part | share of the instructions | remark |
| --- | ---: | --- |
| decisions | about a quarter | 6,000 each. The path is longer than the instruction cache: 430 misses a decision |
| control frames and the radio | about a quarter | 8 mispredicted branches a broadcast, in Cachegrind's model |
| the rest of the cycles | a seventh | sensor checks, alarms, the guard |
| statuses, streaming the state, the plant | 6 to 7% each | |

No file has more than 5%, and apart from the loop that streams a partition no line has 1%. So the gap to 723307f is the work that the controller has
gained since. Closing it needs fewer decisions and frames, which is a change of control. The [rest](rest-in-dry-weather.md) is one: it removes a
quarter of the decisions of `cells`.

On 16 threads, timers in a run on one thread (39 s, loaded) gave these parts outside the sites' sweep: the plant 2.5 s, the historian 2.7 s with its
writer, start-up 1.2 s, and the drain and audit 1.0 s. The slowest of 16 shares took 1.5 times their mean. No single part is worth a redesign, and
`simulator-sweep.md` has two attempts to overlap the plant.

## Changes

| change | case | before | after | results |
| --- | --- | ---: | ---: | --- |
| blank order registers skip the order book; the handover history and the log exporter lie in the streamed memory; that loop is unrolled; one vector pass for a rain map's maximum | `cells`, 5 h, `-O2` | 10.3 s | 9.7 s | identical evidence |
| of that, by the profile: the order book; the handover history | the same | 5.7%; 2.4% | | |
| a link's reported depth from the solver's table, once, and not from two bisections | `passive --series-step-s 60`, `-O2` | 15.7 s | 2.6 s, against 1.5 without the series | critical depths are interpolated |
| Python's true state: flows read directly, and each dict copied from a prototype | both getters, as a multiple of a step | 17 | 0.7 | identical |
| the design storms' constant inflows are no series; a storing site drives its links only on a change; link directions are cached | `check`, Lindmere, 1 core, quiet | 4.6 s | 3.6 s | inflows differ by under 1 ml a step, which changes a few sites' revoking levels |
| the trials use threads | `check`, Lindmere, 8 threads, quiet | 3.6 s | 3.2 s | identical |
| both | `check`, 24,000 sites, quiet | 68 s, on another city | 24 s | |
| `commission` no longer commissions a second time to print its notes | | two | one | identical |
| no rows of releases, depths and runoff without controllers | dry `passive`, by the profile | 10% | 0 | identical |
| [a longer step in dry weather](dry-weather-step.md) | 20 days of `passive` | 21.5 s | 15.3 s | spill +0.12% |
| all, and the mesh's rest | `cells`, 24 h, `-O2` | 37.9 s | 32.2 s | |

The last row was not confirmed on the quiet machine: there the day took 21.0 s before the rest and 22.5 s after, on different hosts, in runs that did not alternate.
`report` already kept its baselines, and was not changed.

## What failed

- **A binary search for a pool table's interval**, in place of counting 15 points. It has fewer instructions, but its dependent loads took
  21 ns against 11, or 14 with integer comparisons. It was reverted.
- **Threads in commissioning gain only 12% at 2,400 sites, for five times the CPU.** The rounds of the storage trial depend on each other, and a step
  of 30 us cannot pay for its barriers. Running the three storms of a round at once would help only the last round, since the others end at the first harm.
- We first blamed memory bandwidth when 32 runs at once each took 48 s. On the loaded machine a city of 240 sites, which fits the cache, was nearly as slow
  for each site, so two virtual processors to a core are the likelier cause. That was not settled.

## What is left

1. The manifest is written and read as a JSON tree: 0.3 s of each run at `-O2`.
2. Streaming only the frames' part of a site in a period without decisions: about 15% of the bytes.
3. The historian's ingest beside the plant's step: at most 0.4 s on 16 threads.
