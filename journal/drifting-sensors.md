# Drifting sensors

## Problem

In the case `drifting-inlet-sensor`, one sensor drifts up by 4 cm an hour. Every reading is plausible by itself, so the
whole city held back and no alarm named the cause.

## Upward: ask the neighbours

Water that stands high must show at the parent or at a child. A site whose outlet gauge has been high for 45 minutes asks
them with one byte in a control frame, and they answer with two bits. It uses the gauge below its actuators, because the
level above them may be high on purpose. A falling level is draining water and restarts the count.

## Downward: the first version had no rule

A reading that drifts down is clipped at zero and loses its noise, and the rule for stuck sensors already caught that. It
seemed enough, since most such runs did raise the alarm. The fault sweep showed two failures:

- **The alarm did not last.** Any water that lifted the reading above zero made it plausible again, so the controller took
  over just as the storm began, with an offset of half a metre or more. Single runs had up to 57 hardware trips and 105 gate
  reversals in an hour.
- **Some sites never read zero.** A wet well's pumps hold the *reading* between their usual depths, while the true level
  climbs.

So a clipped gauge now stays suspect, and the outlet gauge is watched too. `benchmarks/sweep.py --faults 6
--storms-per-city 1`, restricted to drift, gives 102 runs of plus or minus 4 cm an hour on 17 families under `mesh`:

| version | seed | no alarm | P4 broken | river spill above `passive` | wear above a limit |
| --- | ---: | ---: | ---: | ---: | ---: |
| stuck at zero only | 1 | 3 | 9 | 1 | 2 |
| latched, both gauges | 1 | 0 | 2 | 0 | 1 |
| final | 2 | 0 | 0 | 0 | 6 |

The control law was being tuned between these builds, and it also exceeded its wear limits and P4 in a few runs without a
fault, so only the first column is surely the monitor's. The latch and the second gauge were not measured apart. No sensor
alarm was raised in 119 fault-free storms on those families, nor in Astlingen, Bellinge or Hoboken with and without gates.

The final version differs in one point. The monitor counts zeros only from its next check, so the stuck-sensor rule could
fire and clear once before the latch closed: two hardware trips instead of one. That rule now tells the monitor.

## Options weighed and not built

- **Latch every reading that is stuck at zero.** A gauge that fails for ten minutes would cost the site the whole storm.
  A failure reaches and leaves zero in a step, and a drift does not, so only the latter latches.
- **Compare with the lowest dry-weather level.** It would find the drift sooner in a permanent pool, but a gate that is
  shut upstream lowers the true level too.
- **Clear once the reading looks normal.** A low gauge passes through the normal range in every recession. So the
  neighbours must confirm dry weather, or six hours must pass for a site with no radio.

## What the tests cannot show

The injected fault moves both gauges of a site together. If only the gauge above an actuator drifts, upward drift is not
found, nor is downward drift in a wet well. A check against continuity would be the next step.
