# Agreement on public models, and the hydrology that it needed

**Target.** Of 40 or more unseen public models on which SWMM's continuity error is under 3%, 90% run natively and agree within 5%.

## Method

978 input files from GitHub repositories were put in the order of a hash of their paths. A file was dropped if over 90% of its links
were those of an earlier one or of our 30 reference models, or if its repository had already given 45. The other 191, from 22
repositories, were dealt into samples A, B and C before any was run. Runs were cut to five days and SWMM to 60 s. A model counts if
SWMM runs it with some inflow and a routing continuity error under 3%. It agrees if outfalls and flooding are each within 5% of the
inflow. The largest sources are CIMM-ORG/SWMM5plus, dickinsonre/BatchSWMMRunner and swmm-rs/swmmrs. Many are feature tests and not
sewers, and a renamed network passes the filter: B holds a copy of `user3`.

| sample | models | before this work | first run | after the fixes that it prompted |
| --- | ---: | ---: | ---: | ---: |
| A, first run after the conduit physics | 38 | 27 | 28 (74%) | 34 |
| B, after A's fixes | 44 | 30 | 31 (70%) | 38 |
| C, after B's fixes | 49 | 34 | **45 (92%)** | not counted again |

C is the only unbiased figure for today's code, and with 49 models it is uncertain by about 8 points. All three together give 117 of
131, or 89%. One of B's gains is a correction of the yardstick, made before C: SWMM books a withdrawal as outflow.

## What stood in the way

Refusals, more than physics. A needed RDII, LID controls, snow, kinematic dividers and road surfaces; B street inlets, kinematic dead
ends and an interface file. Wrong guess: that A's list was the whole list. B gained one model from all of it.

| feature | design | what failed first |
| --- | --- | --- |
| RDII | a triangle is three changes of slope in a ring, so a minute costs the same for any length of response | |
| LID | one column in which an absent layer holds nothing and passes everything, for seven of the eight kinds | SWMM ignores vegetation on a roof: 34% off |
| groundwater | explicit, once a minute | changing moisture and table together does not conserve water near saturation: 15 of 79 seeded models were over 3% off, and 5 with one after the other |
| dividers | cap both links after the kernel | an overloaded branch backed water up and choked the other, 79% off. The divider now floods at its crown |
| street inlets | Izzard's formula for any part of the gutter, solved by bisection | SWMM ignores the flow limit of an inlet rated by depth: 8.5% off |

The seeded models avoid two things on which we do not follow SWMM, and at first did not warn. It scales a rain reading by the month of the reading
before. And with a groundwater exponent of 0 the flow switches on and off at the threshold, where we differed by up to 46%.

## The 14 that still miss

| cause | models | warned |
| --- | ---: | --- |
| SWMM's runoff creates 3% to 5% of the rain | 3 | a warning for pulsed rain was added |
| tunnels under 1,000 m of head, where SWMM's slot probably carries the flow | 2 | a warning was added |
| steady routing | 2 | yes |
| a chute at critical flow | 1 | yes |
| manholes drawn as storage | 1 | yes |
| under 1 m3 of inflow | 2 | one |
| 64 m3 of inflow, 7.7% off; not investigated | 1 | yes |
| a curve's name in a number's field, which SWMM reads as 0 | 1 | refused |
| `Ksat` for `KS` in an expression | 1 | refused; since fixed |

A longer run of the mutants, at five times the test's size, had one soil with monthly adjustments 12% off. It is not explained.
