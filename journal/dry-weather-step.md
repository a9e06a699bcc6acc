# A longer hydraulic step in dry weather

## Problem

Ten years in ten minutes on 32 cores leave about 5 CPU seconds for a simulated day under both policies. The plant took 1.0 to 1.7 s of that under
each, wet or dry, and the solver was 70% of the plant. Nine tenths of a Danish record are dry weather or drizzle.

## Options

| option | verdict |
| --- | --- |
| freeze the blocks whose flows are steady | not built. Lindmere's pumps cycle all day, and their pulses pass through every trunk; models with an hourly pattern are never steady |
| steps beyond the sample period of 5 s | not built. Commands act from the start of a period, and a pump would overshoot its stop depth by up to the step |
| only the conduits every 10 or 20 s | not built. It saves at most a sixth more, and a pump's outlet manhole would wait that long for its conduit |
| a second solver, built for the longer step | not built. Lengthened conduits and sealed joints depend on the step, so each change would move the depths |
| **the same stores, and gains scaled by the ratio of the steps** | chosen. A change rewrites six arrays, and the loop gain keeps the step stable |

## How much a longer step costs

First, 5 s through whole storms under `passive`, against each model's own step:

| model | own step, s | river spill | flooding | largest change of a peak depth, m |
| --- | ---: | ---: | ---: | ---: |
| Lindmere `cells`, `cloudburst`, `heavy` | 2.5 | -0.11%, -0.20%, -0.05% | none | 0.07 |
| generated, 2,400 sites | 2.5 | -0.15% | none | 0.07 |
| Bellinge | 2.5 | -0.4% | +7% | 0.94 |
| Hoboken | 0.5 | -0.8% | +4% | 2.2 |
| pystorms beta | 1.25 | | +22% | 0.6 |
| EPA `test1`, `test4` | 1.25, 0.5 | | 159 and 562 m3, from none | 0.8, 1.5 |
| `Session58_Interceptor` | 2.5 | 0 | none | 17, at one node |

We had expected free-surface flow to need a limit on its Courant number too. It does not: the large errors are in the models that surcharge.
So the rule looks for surcharge, after every period. Spills and floods keep the storm's step because they are the results, and the verdict on harm
compares dry-weather overflows to the litre. Rain ends the long steps before its runoff arrives.

## Result

`passive`, with and without. CPU seconds are of single runs at `-O2` on a loaded machine.

| case | periods with the long step | river spill | largest change of a peak depth, m | CPU, s |
| --- | ---: | ---: | ---: | --- |
| Lindmere, 20 days of Bellinge's June 2011 | 92% | +0.12% | 0.07 | 21.5 to 15.3 |
| Lindmere `cells` | 63% | identical | 0.05 | 1.28 to 1.14 |
| Astlingen, a year | 88% | -2 of 360,984 m3 | 0.000 | 9.8 to 7.2 |
| Bellinge, 96 h; Hoboken, 200 h | none | identical | 0 | unchanged |

The two real cities gain nothing, because each surcharges a junction or spills at least once in any two hours. Exempting sealed joints would be the next
step, but the Interceptor's 17 m shows that it needs a test of its own.

Networks under 500 links keep the storm's step; Astlingen's row is from before that limit. They have little to gain, 0.007 s a day for Astlingen, and
any change shifts the phase of their pumps. Without the limit, three tests of small cities changed: a released checkpoint resumed to a spill 17 ml
from the unbroken run's, a known bug that depends on that phase did not show, and `gate-seizes-in-dry-weather` flooded 3.7 m3 against a limit of 2.6.
The last is a weakness of control that the limit does not repair: it showed at 1 of 8 seeds with the storm's step, and at 2 of 8 with the longer one.

Commissioning's trials keep the storm's step: their rain is direct inflow, which gives no warning.
