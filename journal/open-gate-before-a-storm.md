# Gauge errors hid a gate's flow outside a declared storm (PF2, PF4, PF7, PF8)

**Status.** Fixed, except for [two cases](#open) of an open gate, and [a wide weir that is cut off](cut-off-weir-never-drains.md).

**Found by** `FaultSearch.OffsetsHideTheWholeHeadLossOfAShallowFlow` (seed 93000037), once a change of the statuses had shifted the radio's draws.
N11's open gate passed 310 to 370 L/s against a share of 190 for 20 minutes. A review had counted about one such seed in 4,000, with each repair removing one corner.

**Cause.** Four separate estimates counted the gauges' worst errors, each only in a declared storm. No storm is declared before the first pressure, under the local rule, or while a city drains.
Lifting that condition from one estimate at a time confirmed it: only the head loss of a wet, open gate fixed the seed. A test of the estimate itself then showed two more holes that no seed had:
a shallow flow under a waiver (PF2's kind), and a deep, open, drowned gate, whose flow was understated by up to a quarter even in a storm.

**Fix.** One condition: the errors count unless the gauge reads the dry-weather depth, the site holds its whole share, and no storm is declared. An open gate then passes its rating with at least the 10 cm of head that both errors can hide,
and a free outlet or weir at the worst error of its own gauge. So a gate throttles once its holding is below the least flow that it can measure. The scaled dry-weather flow and the storm's own lower bound are deleted.

## Options

Each count is of radio seeds. `retrofit-town/60/2004`, with a crash in a cloudburst, adds about 5 m3 of flooding in 3 of 12 seeds before any change.

| option | that town | what else |
| --- | --- | --- |
| **the four estimates under the one condition** | 3 of 12 | leaves the deep, open gate |
| every gate at the worst errors of both gauges, with no deduction of a [hidden flow](hidden-flow.md) | 11 of 12 | the simplest code; saves 22.4% |
| only open gates so | 3 of 8 | `steep-gates-drain-too-far` overflows 445 m3 in 21 seeds for 230, and 183 in one, over its bound of 150. The same if limited to storms and waivers |

**Wrong guess.** That a weir could simply be metered at its worst error. The evaluation suites passed, but a generated town then never rested again: two weirs believed that they passed their goal while they kept pools of 0.4 and 0.6 m.
`Rest.RainWakesEverySite...` caught it. Outside a storm, the overstated flow now counts against the allocation but not toward the goal, and the site demands it at pressure 0, where that raises no pressure.

**No evidence from the search.** With every offset at plus or minus 4.95 cm, 240 new seeds broke P4 under neither the old law nor the first option.

## Cost

A weir with a true gauge passes 77 L/s of a share of 100 at 1 m of width. No law can do better: at the reading that gives 85 L/s, a gauge 5 cm low gives 139, and P4 allows 120.
So `P4TheLocalRuleReleasesTheShare` now gives its weir the low gauge, with the same limits, and the true gauge has a bound of 60%.
`P4AnOpenGateUnderAWaiverScalesTheDryWeatherFlowToItsDepth` pinned an estimate that lay under the possible flow, and is replaced by the test below.

The twelve towns of [safe-depths](safe-depths.md), with this change and those of the shares and of [two small cities](harm-in-two-small-cities.md), save 22.3% of the ordinary spill (22.2% before) and add 0.37% of flooding (0.38%).
Under the rain of the fifth town after each, they save 21.3% and add 0.27%.

## Tests

The seed passes again. `P4NoErrorOfTheGaugesHidesTheFlowOfAnOpenGate` and `P4HoldsAtAWeirWhoseGaugeReadsLow` were seen to fail without the fix, and
`AWeirDrainsItsPoolAtAGoal...` without the correction of the goal.

## Open

- An open, drowned gate with a read head of 5 to 50 cm and opposite errors is still understated: `KnownBugOppositeErrorsHideNoFlowOfAnOpenDrownedGate`. Both options that end it did more harm, although the second's may be scatter.
- At the dry-weather depth, the worst errors are several times the flow, and would close gates on dry days. `KnownBugAGaugeThatReadsTheDryWeatherDepthHidesNoFlow` shows that in the estimate.
- PF7, the tolerance that is spent again after a gauge's repair, follows an error of over 5 cm, which [no law can see](wrong-gauges-break-p4.md). Its seed 52001408 passes.
- PF8's seeds 54003521 and 55001375 and the storm `mixed/60/70016/front` are passing tests, and 63000572 and 8000079 pass too. None could be traced, since none still fails.
