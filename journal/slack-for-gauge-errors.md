# Slack in P4 for gauges that are off by 5 cm (open)

**Problem.** With `offset_m = [-0.05, 0.05]` and `warmup_h = 12`, P4 broke in 17 of 48 generated storms (16 cities, default settings). It also broke with no fault at
a [small gate](small-gate-without-a-grant.md), and in fault seed 52001408 after a drifting gauge was repaired.

## Causes and the changes tried

| | cause | change |
| --- | --- | --- |
| A | The law's full band was 0.29 m against the audit's 0.30 m, so a gauge that read high passed the inflow too early. | The band begins `kMaxGaugeErrorM` higher. |
| B | The governor spent 80% of the audit's volume tolerance, and a shallow flow that a low gauge understates took the rest. | It spends 40%, as the design review proposed. No other value was tried. |
| C | Offsets across a drowned gate feign an outflow, which counted as runoff and revoked permits. | The runoff uses the least outflow that the gauges' errors allow. |
| D | While a level was suspect the estimate stood still, and its last runoff went on expiring the permit. | An estimate older than a minute shows no runoff. |
| E | The table of an open gate's flow can be 0 where backwater raised the trial run's level. | The rated flow at the least possible head is a lower bound. |
| F | Seed 52001408: a gauge read up to 0.47 m low, so the governor booked no excess, and after the repair it spent a whole tolerance more. | A step of the level during a surplus spends the tolerance. |

## Measurements

One run of each of the 48 storms. `passive` spills 651,922 m3 without the warm-up. No variant added flooding in them.

| variant | storms that break P4, with offsets | spill with offsets, m3 | spill with true gauges, m3 |
| --- | ---: | ---: | ---: |
| before | 17 | 393,862 | 352,554 |
| A | 17 | 394,615 | |
| A, B | 14 | 396,538 | |
| A, C, E, F | 8 | 395,373 | |
| A, C to F | 4 | 394,947 | 353,483 |
| A, C, D, E | 4 | 395,924 | 350,634 |
| A to F | 3 | 396,238 | 355,848 |
| A to F, and backflow only from 12 cm of reverse head | 1 | 395,063 | |
| that, and a throttled gate metered at 10 cm of head or more | 2 | 393,363 | 355,379 |

With offsets the hardware trips about 300 times in every variant, against 0 with true gauges. No gate passed 12 reversals an hour.
B alone also fixes the small gate, but hides its cause. It does not fix seed 52001408, which F alone does.

**Wrong guess.** I expected A to fix most storms, as it did on Lindmere. Most failures were false revocations (C and D).

## Decision

None of these is in the law yet. [The patch](slack-for-gauge-errors.patch) holds A, C, D and E, with the tests of A, C and E. D has no test.
D and E failed no test, but 3 of the 72 cases were not run with them. Each of the others fails a test of its own:

- **B** added 2,295 m3 of river spill in one of three seeds of `idle-plant-dead-relay`, where the law otherwise adds at most 32 m3.
- **F** takes a surge for a step. Under repeated surges a gate ran 1,021 s in an hour, against a limit of 900 s.
- **A and C** raise the known flooding of `offline-tanks/60/60020/extreme` from 19.6 m3 to 20.2 and 20.003, and to 20.6 together, against the test's bound of 20. With D and E they
  leave 4 of the 17 storms, so they are the next step, once their flooding has been measured on many cloudbursts.

## Open

- The three storms that A to F leave have two sites that released too much under their full band. The traced one is an off-line tank whose gate was open and drowned, with
  millimetres of true head. An offset makes that look like backflow, so the gate stays open while the tank drains. The last two rows address this. They were left out,
  because they delay filling a tank from below and their effect on flooding in cloudbursts was not measured.
- Seeds 52000399, 52000926 and 52001758 break P4 at a gauge that lies by 0.25 to 3.9 m: see [wrong gauges](wrong-gauges-break-p4.md).
