# The cost of a decision

**Status.** Partly replaced. [site-loop](site-loop.md) deleted the actuator bank and its shortcut around the guard.

## Problem

The law, the estimator, the guard and the actuator bank took about 15% of the closed loop: 6.7 million decisions in a day of
Lindmere, and as many cycles between them. Only 2% of decisions issue a command. The aim was 100 ns a decision.

## Method

The machine was shared, so times come from `perf record` of two programs run side by side. Counts come from Cachegrind on the
first 3 h of `cells`, without profile-guided optimisation, and are per decision, the cycle after it included.

| part | instructions before | after | what changed |
| --- | ---: | ---: | --- |
| actuator bank and guard | 513 | 19 | see "The steady range"; the inlined test is not in this figure |
| estimator, plan, reports and gate driver, with their ratings | 973 | 820 | constants derived at boot, cached table intervals, no bisection at a saturated gate |
| pump driver | 72 | 26 | an idle station reads neither ratings nor limits |
| all functions of the law and the bank | 1,850 | 1,168 | |
| their conditional branches, and simulated mispredictions | 188, 9.4 | 81, 3.6 | |

These changes landed together, so only the rows above separate them.

## What was done

**The steady range.** After a decision that found nothing to do, the guard states the depths and the reason for which an
unchanged request would again give no command. The bank tests only that, and whether the actuators are at rest. Monitors,
prepared commands and the guard's state moved to cold memory, and a site without actuators has none. The test can omit a
command but never issue one, so the guard is still the only path.

**One run of memory.** By the layout, a decision read about 15 cache lines of the commissioning record and of arrays sized for eight
actuators. It now reads about six consecutive ones. The tuning is shared by the city. `TableCursor` keeps the 16 bytes of the
one interval of the volume table that is in use, which also gives the pool's area.

**A saturated gate.** A gate that is clear of the water and short of its goal ran a bisection of 14 ratings,
only to find that it should stay. One rating at full opening settles that.

**Idle between decisions.** Over Lindmere's six storms:

| actuator sites that skip the cycle between decisions | instructions saved per decision | fallbacks |
| --- | ---: | ---: |
| none | | 17,977 |
| those without branches; chosen | 80 | 17,656 |
| all but roots | 314 | 30,191 |

A grant runs from the sample behind it, so the last row buys speed with older news.

## What failed

- g++ 12 compiles `std::max(0.0F, x)` to a branch, also with a negative zero, and `x` is often noise around zero.
  `(x + |x|) / 2` has no branch but put 8 cycles on the dependency chain each time. `std::max(x, x * 0)` gives one `maxss`.
  With profile-guided optimisation it measured the same as the branch, 13.1% against 12.7% of the run, so the plain form stays.
- The drivers returned two flags and two floats by value, and the store-forwarding stall was a sixth of the gate driver. They
  now add to one result.
- The rating is still evaluated twice. The estimator needs it at the raw depth. The driver needs it at the filtered depth with a
  minimum head, or a dry gate would have no working position.

## Result

Side by side, the cycle with all that is inlined into it took 1.83 s against 4.42 s on a loaded machine, and the new figure
includes the profile-guided build. Before the idle cycles, two builds took 1.9 and 2.4 s against 3.7 s. That is short of a third.
What remains is the law's own arithmetic, about 820 instructions in chains of dependent divisions
and square roots. The next step would be to decide for several sites at once in vector registers, which the simulator could do
only by running other code than the field unit.
