# What is left to gain on Astlingen (open)

**Problem.** Astlingen's year spills 265,533 m3 for `passive`'s 360,984, which is 26.4% less against a target of 30%. Five tanks spill more often than without control, T2 and T4 15 times for 8 and 9.
All six sites pass the storage trial, so permits play no part.

## The law's parameters do not matter

| each by itself | spill, m3 | spills of T2 and T4 |
| --- | --: | --: |
| the defaults | 265,533 | 15, 15 |
| `horizon_s` of 1,500; 7,000 | 265,390; 264,810 | 15, 15 |
| `transit_weight` of 0.3 | 265,852 | 15, 15 |
| the last tank keeps 30%; 55%; 96% of its volume as head | 265,733; 265,777; 265,590 | 15, 15 |
| `equal-filling` | 293,768 | 22, 22 |

The hourly levels show why. In the spills that were read, the last tank, T1, overflowed either from its own 33 ha with every throttle upstream shut or its tank full, or with all six tanks full.
While the city drains, T1 stands at 4.5 of 5 m, and its throttle passes 255 of its 270 L/s.

## A central controller without a forecast does no better

A mass balance of the six tanks, with their commissioned volumes and outflows, gave `passive` 380,222 m3. A central feedback law with 12 parameters was then tuned on that same year, in 500 steps:
T1's level as a function of the storage upstream, in wet and in dry weather, and a weight for each tank. It reached 278,067 m3, or 26.9% less, with 17 and 25 spills at T2 and T4.

**Wrong guess.** That T1 should be emptier when rain threatens. The search kept it full, since its head sets the flow to the plant.

## Decision

Nothing changes. Any water that a tank holds for T1 raises that tank's own count, so the two targets also conflict.

**Left to try.** A forecast. A linear program with the whole year's rain would bound its gain, but with the throttles' head in it the solver failed on one month, so there is no figure.
