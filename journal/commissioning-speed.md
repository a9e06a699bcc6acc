# Speed of commissioning

**Problem.** One storm of Lindmere may take 17 s on one thread and 4.5 s on 16. With [safe depths](safe-depths.md), commissioning alone took about 7.1 s
and 5.2 s, and was slower again on 32 threads.

**Method.** Times are from a quiet 32-core EPYC with AVX2, old and new alternately, as the median and range of three runs of
`stormmesh run SCENARIO --duration-h 0.02 --threads N`. For Lindmere about 0.5 s of each is not commissioning. Shares of a profile are from a loaded Ice Lake.

## Where the time went

| Lindmere's runs | simulated hours | of which each waits for the one before |
| --- | ---: | ---: |
| first trial | 4.7 | 4.7 |
| storage trial: a baseline, and five rounds of a fill and a storm | 38 | 28 |
| safe depths: two fills, three baselines, and 16 + 5 + 1 rounds | 50 | 36 |

That is 134,000 steps of 43 us. Building 36 solvers took 6% more. Independent runs in parallel could therefore save only a quarter, and no round can be guessed:
each lowers other sites, by amounts that come from the round before. The step itself had to be divided.

**The limit.** With every vector pipe full, a step would take [16 us](plant-speed.md#roofline), and these runs 2.1 s on one thread.
On 16 threads they need 0.35 s at today's step, and the serial derivations add 0.2 s.

## Subdomains

The plant's slices have two fork-joins in each step, and between them one thread drives the gates, settles floods and overdrafts, and sums flows. Each of
those pulls the others' cache lines. Sixteen threads were 1.4 times faster than one.

A change moves one link in a step. So a solver that has a subtree of the network, and a halo of the nodes within three links, can run two steps alone and
still be exact on its subtree. It has its own arrays, runoff, gates and floods, and then exchanges about 30 nodes with its neighbours. Nothing is serial.

- **Overdrafts move further.** A cut passes to the next node in the same step, and along a dry chain it has no bound. Both owners of a border link compute it,
  and add a hash of each step with opposite signs. If the sum is not 0, the run repeats with an exchange after every step, and then on one thread.
  With no spare link in the halo, about a fifth of the cities failed this check. With one, none of the 54 below did, in up to 16 subdomains.
- **The bits are the same.** A subdomain keeps the whole network's order of nodes, time step and section tables. Similar shapes share the table of the first, so tables built from a part would differ.
- **A control rule** puts its nodes into one subdomain, at distance 0 from each other. PID and curve rules, street inlets, LID controls, seepage and evaporation
  keep a network whole, as do halos that cover three quarters of it. It then runs in slices as before.

| option, for Lindmere's commissioning alone on 16 threads | s | |
| --- | ---: | --- |
| windows of 8 steps, a halo of 11 | not timed | The first guess. A sewer is a bushy tree, so 200 nodes had a halo of 250 to 1,460. |
| 6 steps, a halo of 7 | 2.32 (2.22-2.37) | |
| 4 and 5, with a fork-join for each window | 1.59 (1.58-1.63) | |
| 4 and 5, waiting only for neighbours | 1.60 (1.52-1.66) | No gain by itself, but it leaves shorter windows cheap. Those were not timed with a fork-join. |
| 2 and 3 | 1.49 (1.36-1.51) | |
| with the other changes below: 3 and 4 | 1.32 (1.29-1.37), nine runs | |
| **the same: 2 and 3** | **1.27 (1.17-1.40)**, six runs | |
| the same, as 24 subdomains on 32 threads | 1.24 (1.17-1.30), six runs | Left out: a third more CPU time. So 32 threads run the same 16 subdomains. |
| 2 or 4 subdomains on one thread, to fit the level 2 cache | 3% and 12% slower | |

## Other changes

| change | gain on one thread |
| --- | --- |
| One solver for all storms, instead of one for each run; no second baseline of the cloudburst; link volumes summed in the solver's order | about 7.1 to 6.3 s |
| Nodes that flood or change their area segment are packed into full vectors, instead of each repeating its block of 16; sites that have handed over are dropped; the pumps' loop is inlined | 8% of the CPU time, with both programs at once on one core. The first and the last also serve every run. |
| No baseline of a storm that never runs, no late detection if no site has a flood flow, and no failure tests once no site holds water | only small towns; part of the rows for 60 and 400 sites below |

The reuse of a solver had a bug, which the test on hostile networks found before it landed: a restored initial state kept the dry-weather flows of the current hour
as valid, and so had no inflow. `restore_state` now also resets that, the transfers of stopped pumps, and the area segments.

## Result

| city | threads | before, s | after, s | CPU s before; after |
| --- | ---: | ---: | ---: | ---: |
| Lindmere | 1 | 7.59 (7.53-7.59) | 6.32 (6.27-6.47) | 7.6; 6.4 |
| | 4 | 5.60 (5.55-6.17) | 2.59 (2.40-2.67) | 19; 8.7 |
| | 8 | 5.44 (5.35-6.09) | 2.01 (2.00-2.07) | 36; 12 |
| | 16 | 5.62 (5.14-5.94) | 1.83 (1.76-1.87) | 72; 20 |
| | 32 | 7.32 (6.55-9.41) | 1.86 (1.85-1.89) | 188; 24 |
| generated, 60 sites | 8 | 0.32 (0.31-0.38) | 0.24 (0.23-0.24) | 0.4; 0.3 |
| generated, 400 sites | 1 | 1.34 (1.32-1.36) | 1.15 (1.13-1.15) | 1.4; 1.2 |
| | 8 | 2.06 (1.83-2.12) | 0.75 (0.67-0.80) | 15; 2.2 |
| Bellinge | 8 | 1.29 (1.18-1.36) | 0.45 (0.43-0.48) | 9.2; 1.8 |
| Hoboken with gates | 8 | 6.26 (6.10-6.79) | 2.05 (1.99-2.16) | 49; 7.7 |
| generated, 24,000 sites | 16 | 35.8 (35.4-37.9) | 16.1 (15.8-16.2) | 355; 135 |

These ran with windows of 3 steps, and without the compiler's profile, which does not cover the plant. Commissioning alone takes 5.6 s on one thread and 1.3 s on 16. The peak memory rose from 101 to 109 MB for Lindmere,
and from 863 to 945 MB at 24,000 sites. Four runs of four threads each on four busy cores took 6.4 s, against 14.6 s before and 3.5 s with one thread each.

`storage.json` and the audit's manifest are byte-identical to the old program's for 54 cities in up to 16 subdomains: Lindmere, generated ones of 60 to
2,400 sites, twelve towns and the public models. So are those of 24,000 sites in 4, and 6 hours of `passive` on 50 inputs. The tests of subdomains in
`tests/hydraulics/exactness_test.cpp` pass under ThreadSanitizer.

## What stands in the way

- **One thread** is 2.7 times its limit. The conduit kernel, which [two rounds](plant-speed.md) have tuned, is 45% of it, and the rest is spread over a dozen loops of 1 to 7% each. Runoff, at 6%, is the same in every round of a storm and could be
  recorded once. A large gain needs fewer simulated hours, which would change every safe depth, so it was not tried.
- **Sixteen threads** are 2.3 times their limit. The mean subdomain computes for 0.7 s, twice its share, because of its halo, its exchange and its partly filled vectors.
  The slowest takes 1.25 to 1.45 times the mean, although their sizes differ by a tenth, and that varies from run to run. On 8 threads it is about 1.1, so
  virtual cores probably share physical ones. Waiting beyond that is a tenth to a quarter of the time.
- Baselines on a second group of threads could save at most a quarter, and only with more than 16 real cores or two groups of 8, which are each 0.25 s slower.

A study of a small town runs its segments in sequence [on purpose](policies-cut-alike.md): a cut loses the phase of the pumps, which showed as harm. That stays.
