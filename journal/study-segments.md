# A study in segments

## The problem

Regulators judge spills over ten years. One `mesh` run of a decade of Lindmere would have taken about 19 hours and 108 GB, and threads
gain at most a factor of 7. A prototype had shown that segments of a record, cut in dry weather, cost 1% more CPU and change spill by 0.4%.
It had no bound on the error at its cuts, no 12/24 count across them, and a serial runoff pass.

Figures are of single runs on a busy machine, unless they are in [study.md](../docs/study.md).

## The hydrology at a cut

| option | result |
| --- | --- |
| Each segment spins up its soil for some weeks | not built: aquifers and snow remember months, and the ledger's mismatch would not show that error |
| One pass, whose states are stored as it reaches them | exact: the inflow of 90 days of a 40-site city is that of the unbroken run to 100 ml in 606,125 m3. It does 19.6 days of Lindmere a second on one thread, so 186 s for a decade |
| **That pass, with the subcatchments shared among threads that meet once a month** | bit-identical. The plant's worker pool was not used: its threads spin at a barrier each minute, beside 32 busy segments |

The serial pass stays ahead of 32 cores, so the threads matter to a cluster, and to starting the longest segments of the whole record first.

The state is restored at the start of the 12 h warm-up, and not at the cut as in the prototype, so that the warm-up has the recession of RDII and groundwater.
Writing the test of snow showed that `cut_time_window` did not shift the temperature series. Siting had that fault too.

## Bounding the mismatch

The first rule merged two segments, and ran them again as one, if the storage at their cut differed by over 0.5% of the next storm's inflow. It failed twice.

**Wet wells.** On 450 days of a generated city of 40 sites it removed 38 of 60 cuts under `passive`, and 33 under `mesh`. The mismatches, of up to 146 m3 in both directions,
were the phase of the pumps' cycles, which no longer run reduces. Comparing the storage over the last hours was rejected, because any such window also hides a tank that is still draining.
The tolerance now includes the root of the sum of the squares of the wells' cycle volumes, which is 169 m3 there and 2.4 standard deviations of that noise.

**A real network.** Hoboken keeps 300 to 1,800 m3 more between storms than a warm-up from empty gives it, against a tolerance of about 70. 60 days under `passive`:

| rule | segments | simulated days | longest run | spill, m3 | flooding, m3 |
| --- | ---: | ---: | ---: | ---: | ---: |
| merge | 1 | 120 | the whole record | 30,499 | 13,849 |
| two rounds of joining, and then merge | 9 | 267 | 25 s | 30,498 | 13,841 |
| **join until every cut is good** | 22 | 157 | 8 s | 30,498 | 13,841 |

Joining runs only the later segment again, from the volumes, flows and settings that the earlier one ended with. The mismatch is then 0, unless the earlier one changes too.

The second row was a wrong guess. A merge moves the end of its segment, so the next cut fails, and the segment grows by one piece in each round: the work is quadratic. A gate that a rule
latches for good would do that to a whole decade. So the settings are inherited too, and merging is gone. What merging would add is only that the controllers do not reboot at that cut.

After the first round, a segment waits while its predecessor's own cut is bad. Otherwise a network that never forgets would run every later segment in each round.

The plan is a function of the finished results, by synchronous rounds in which an unknown result makes its dependants unknown. So a second run starts as soon as it is certain, with no barrier, and
the final plan does not depend on the order of arrival. Each policy has its own plan.

## The 12/24 count

A block can span a cut, and its phase depends on the first discharge of the sequence. Each segment therefore returns its counted discharges, joined across gaps under 12 h, and
the record's counter runs over those. Joining is exact because every later block is 24 h long.

## Scheduling

Workers are forked, so they share the city and its commissioning. Segments start in descending order of an estimate: for `mesh`, an hour within 6 h of rain counts 12 and a dry one 2, against 1 for `passive`.
The weights are rough ratios of Lindmere's storm day and its dry day at rest. The short runs of `passive` thus fill the tail.

For Dask, a child process holds the client, and the C++ scheduler keeps only as many tasks in flight as there are worker threads. Writing the whole study in Python would have reused `run_batch`, but
would have made the local case depend on the Python module.

## Against unbroken runs

The figures of this table precede the mesh's rest in dry weather and the joining of segments.

| `mesh` | in segments | unbroken, seeds 1 and 2 |
| --- | --- | --- |
| Astlingen, a year: spill in m3, and count | 265,503; 245 | 265,594 and 265,360; 246 and 245, measured at an earlier release |
| 40 sites, 90 days: spill and flooding in m3 | 20,673; 23.2 | 20,441 and 20,353; 27.9 and 26.1 |

The second is 1.1% above the higher seed, and two seeds say little of the scatter. Its `passive` differs by 0.6%, with identical inflow, presumably from the pumps' phase.

Lindmere's 2014 under `mesh`, on commit 3cb40b1b, with no broken promise in any run:

| | river spill, m3 | flooding, m3 | 12/24 count |
| --- | ---: | ---: | ---: |
| 60 segments, seed 1 | 1,247,602 | 2,150 | 173 |
| unbroken, seed 1 | 1,254,483 | 2,143 | 174 |
| unbroken, seed 2 | 1,236,271 | 2,161 | 175 |

The segments lie between the two seeds: 0.55% under and 0.92% over in spill, and within 0.5% in flooding. An unbroken year took 2,100 CPU s and 11 GB of disk.

A year of Lindmere keeps 32 cores only 80% busy, because one wet spell without a cut takes 117 s. A decade keeps them 98% busy and joins no cut, yet takes 20.4 minutes against a target of 10.
What is left is the cost of `mesh`, 9.5 s for each day with 32 running at once, against 1.1 s for `passive`; the target allows 4.2. The warm-ups are 492 half-days for each policy, or about 1.4% of the CPU time.

## A test that was wrong

The first test required `mesh` within 1% of one unbroken run, and missed by 4%. One storm of that small city spills 382, 452 or 439 m3 with seeds 1 to 3, unbroken, and 434, 397 or 438 in segments.
The test now allows the range of three unbroken seeds, and holds `passive` to 0.01%.
