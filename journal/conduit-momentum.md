# The conduit's momentum equation

**Problem.** Four small models disagreed with EPA SWMM by far more than 3%, though 27 of 30 public ones agreed. Real networks
hide an error in one pipe's capacity, because the water leaves later or elsewhere. So we drew 400 models in which one
overloaded conduit decides the flooding (`generate_conduit_model`), and kept the 319 on which SWMM conserves water within 1%.

| | over 3% of inflow | over 1% | mean | worst |
| --- | ---: | ---: | ---: | ---: |
| before | 91 | 133 | 3.9% | 66% |
| after | 11 | 39 | 0.45% | 5.6% |

The changes went in together, so the sweep does not separate them. Each of these cases isolates one:

| case | change | right value, m3 | now |
| --- | --- | ---: | ---: |
| `rising-main-exit-loss` | a loss uses the area at its own end; it had a floor of a quarter of the middle's, and in reverse flow used the middle's | 458 | 452 |
| `convective-term` | the term, and the middle section below | 2,413 | 2,159 |
| the same | an ideal pump empties a well that holds under one step's flow | 2,413 | 2,419 |
| `steep-chute` | critical flow at the entry; it passed 1,182 | 99 | 100 |

## Decisions

**The convective term is a resistance.** `v^2 dA/dx` is proportional to `Q|Q|`, so it joins friction in the implicit solve. An
earlier trial had doubled Hoboken's oscillation. A widening section gives a negative resistance; the sum is kept above a
tenth of the friction, so no conduit adds energy. The backwater test went from 2.1% to under 0.1% of depth. SWMM's other
inertial term, `2 v dA/dt`, vanishes in steady flow and needs another state array. We did not build it.

**The middle section follows SWMM.** It caps each end at the full depth before it averages, so a pipe with a surcharged entry
and a free exit is part full. Our uncapped mean is arguably nearer the truth, but models are calibrated with SWMM's. Storage
keeps the uncapped mean, since a pool behind a gate is level; that second look-up runs only in vectors where the two differ.
The EXTRAN examples, 2% off before, are now under 1.5%.

**Critical flow only from still water.** SWMM passes 250 m3 down the chute, and physics allows 99. Limiting every steep conduit
would be wrong, because water crosses a manhole with its velocity, and many models draw manholes as storage nodes. So the
limit applies below an outfall's stage, and to open channels below a basin. It reuses the culverts' scalar table and costs the
kernel nothing. One public model now differs from SWMM by -73% where it differed by +440%, with a warning.

**Force mains.** With a free end SWMM uses a Manning's n from fully rough flow. We follow it, unless that is under 60% of the
friction at 1 m/s. Wrong guess: that copying it would fix `force-main-free-end`. We then flooded 0 m3 against 1,009, probably
because SWMM alternates between its two friction laws there. The real friction floods 8,925, and the run warns.

## Cost

Lindmere's passive spill rose by 0.1%, and `mesh` on `cells` by 0.5%. The kernel has one more table look-up for the exit's area,
which a spare float in each row reduces to a single load. The hydraulics of `cells` take 1.18 s (1.13 to 1.35) where they took
1.04 s (1.03 to 1.10): medians of three alternating runs of `hydraulics_benchmark` on one idle EPYC core with AVX2.

## Left

Of the 11 misses, 6 are under `SLOT`, where SWMM lets the slot carry flow.
