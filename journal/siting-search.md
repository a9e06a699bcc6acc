# Searching for the places of gates

Hoboken has about 900 conduits, and its year 2013 takes 550 s under `passive` and 1,070 s under `mesh`. A greedy search for ten gates
over whole years would take months of one core. Three cuts bring it to about 5,000 core-seconds: storms run alone (63 days of 365, in
parallel), geometry picks 96 candidates, and trials use 4 storms of 60. All figures are of commit d17f1b9's control law.

## What failed

| version | result on Hoboken's storms | cause |
| --- | --- | --- |
| Harm against `passive` | would reject every pipe | with no new gate, `mesh` added 10 to 21 m3 of flooding in one storm. A gate is now charged only with what it adds to both baselines |
| Each candidate fills its pool | 45 candidates | the first gate of a pool hid all others in it, even if it proved useless. Filling half gave 66 from the same storm |
| Limits for each storm; check the finished plan; after harm, add that storm and start again | 1 gate, 238 m3 worse than none | the restart kept the earlier rejections, and nothing required a gain outside the search storms |
| Limits over all storms of a trial; check every round on all storms, for harm and for gain | 1 gate, saves 11 m3 | the best gates save 15,000 to 19,000 m3 of river spill and 11,000 to 14,000 of flooding, but add 535 to 758 m3 at other nodes. The limit was 306: 0.01% of the storms' inflow |
| The check's limit from the whole year's inflow, as for a continuous run | 2 gates, save 18,975 m3 of river spill and 30,529 in all | kept |

The last two steps loosen the search's own limits to the project's definition of harm for one run of the scenario, and no further.
They were made after seeing these results.

## Against the ten largest pipes

Over the continuous year, gates on the ten largest pipes cut the river spill from 530,338 to 501,332 m3, but raise the flooding from 435,365 to
496,985. The search does not match that cut of 29,006 m3. Most pipes that save river spill in Hoboken push it into the street at the low
node H3-CO-004, or hold water so long that it overflows more than 6 h after the rain: of 96 candidates, 50 were rejected for
flooding or river spill and 26 for dry-weather overflow, half of those by 5 m3 or less. Worth trying next: a lower `max_depth_m` for a pipe that harms, and
dropping a gate that later ones make redundant.

## Many machines

Sixteen workers of one core, one destroyed midway. `siting.json` was byte for byte that of local processes, both times. Efficiency is the workers'
time in finished tasks over the machine-seconds alive.

| version | wall, s | workers' time, s | efficiency |
| --- | ---: | ---: | ---: |
| check the finished plan | 215 | 2,431 | 72% |
| check every round | 394 | 5,081 | 83% |

The gain is from more of the work lying in checks, which have 56 short tasks. A lost machine cost about 17 s with Dask's `worker-ttl` at 15 s.

Submitting stalled tasks again did not help against a frozen worker: Dask assigned them to it again, and a test of 3 s took 170. Tasks now avoid
workers whose heartbeat is late, and it takes 19 s.

## The limits are per storm again

The two loosening steps above are undone: each storm is judged by the limits of its own inflow, and the plan also in one unbroken run.
`test_each_storm_has_the_limits_of_its_own_inflow` fails under either of the looser rules.

## Gates that never move

On Bellinge a plan had five gates that commissioning left to the model, and on Astlingen two of five got no command in a year. An open gate loses a
velocity head, and a new site changes the other controllers' draws, so either could "save" the 1 m3 that a candidate needs. Asking commissioning would
catch only the first kind, and would tie siting to its rules. The plant's count of each gate's moves catches both, so a trial is rejected if one of its
gates moves in no storm, and a plan if one never moves in the unbroken run.

## On 2,400 sites the scatter is as large as a gate's saving

A search for five gates on a generated city took 204 s on 32 cores: three rounds of 30 runs at about 50 s, and five steps of one to three runs. Those now
share the idle cores as threads, and take 9 s each. It found three gates. Half of the listed candidates were gates that control never moved, and they "saved" from
-215 to +452 m3, where the three chosen ones saved 169 to 424. One of those has 51 m3 of free volume. So at this size the ranking is largely noise, and one
lucky baseline rejects good pipes for ever. The repair is to measure the scatter with several seeds of the current plan, and to repeat the best candidates on
those seeds until their mean is clear of it.

## Confirming each gate

Another seed must also commission again. With only the run's draws changed, four runs had a standard deviation of 225 m3, and a gate that never moved still "saved" 580 and 870 on two of them. With the radio links drawn anew,
two runs differ by 660 m3.

A pipe whose gain is within three of those is ranked on 4 and 8 seeds. Each gate of the best trial is then left out on 4, 8, 16 and 32 other seeds, until a paired t-test decides it or cannot. The table has 200 searches for 5 of 20 pipes,
with synthetic noise of 250 m3 a run:

| version | false gates, if no pipe saves | true and false, if five save 400 m3 | if five save 250 m3 | runs |
| --- | ---: | ---: | ---: | ---: |
| one run each | 450 | 683 and 220 | 500 and 298 | 90 |
| t-test at 0.2% | 10 | 956 and 0 | 688 and 0 | 410 to 690 |
| the same, with the deviation at least today's scatter | 4 | 951 and 0 | 629 and 0 | 390 to 710 |

At 1%, 20 searches without a useful pipe reported two gates. A design that adds random halves of the pipes in each run would need about a third of the runs. It was not built, since it cannot say which gate does a harm.

The real search, on the first 30 candidates, made 175 runs in 12 steps, and took 5,613 s of workers' time. At about 30 s for each step of up to 32 runs, that extrapolates to 7 minutes on 32 cores. **It confirmed one gate of five:** 806 +- 242 m3, on the interceptor.

| the 30 pipes | count |
| --- | ---: |
| control never moves the gate | 19 |
| adds over 2,000 m3 | 3 |
| a gain of -550 to +220 m3, and not significant | 7 |
| confirmed | 1 |

So the three gates of the first search are no evidence of a gain, and this city may have no five. All 30 together added 700 to 900 m3. A gate of 300 m3 would need 50 to 130 seeds here.
The next step is to find why control leaves the large pipes idle, and to score a gate by its own district's outfalls, whose scatter is a fraction of the city's.
