# Gates on conduits, and default limits

## One model for both plants

A gate inside the native conduit equation could have no loss when open, but SWMM can only shut a conduit, so the plants would have
differed. The input file is rewritten instead and read again: an orifice, a sealed junction, then the conduit. The orifice takes the
conduit's name, so commands, orders and `[limits.ASSET]` use the name that the user wrote.

## The size of the opening

The first guess was an opening of twice the conduit's area, for a small loss. The table has the largest change of treated, spilled or
flooded volume under `passive`, in percent of the inflow, with up to ten open gates on each model's largest pipes, at the model's own step.

| coefficient, area ratio | native, worst of 30 models | SWMM `extran1` | SWMM `test3` | SWMM `user2` |
| --- | ---: | ---: | ---: | ---: |
| 0.65, 1.27 | 4.6 | 0.5 | 1.2 | 1.4 |
| **1, 1** | 1.0 | 0.7 | 0.6 | 2.4 |
| 1, 2 | 0.8 | 2.2 | 9.0 | 101 |
| 2, 1 | 0.8 | 1.9 | 11.8 | 42 |
| 1, 4 | 1.8 | 7.3 | 503 | 315 |

A stiff orifice between two small nodes makes SWMM create water. With the chosen size, 21 of 26 models are within 0.7% on SWMM.
A routing step of 1 s, which gated models now get, brings `user2` and the kinematic `Example1` (23%) under 0.1%. Three remain, each with
a continuity error of about that size or more: `Session53` 2.5%, `beta` 2.5%, and `test2` 25%. There a gate of 10 m2 is the only link of a node of
1 m2. Steps of 0.25 s do not help it; `SLOT` brings it to 5%.

On the native plant, 16 of 19 further public networks change by under 2%. `gamma` changes by 6%, probably because its gated pipes are the
throttles of its basins. `delta` floods 2,146 m3 of its 54,858 m3 of initial storage. `Session68` starts with 40 m3 less, a tenth of its inflow.
A study must therefore compare with `passive` on the same gated model.

## Defaults follow gravity

Two conduits drawn backwards hid five of Hoboken's six overflows. Treating every conduit as two-way would have made the river side of
a raised overflow pipe drain to treatment. Conduits are now oriented by a priority flood from the outfalls, which also handles siphons and
rising mains. Default limits spread through gates, because backwater does, and stop only at pumps.
