# A study lost slow state at its cuts

## How it showed

A tester of studies found three cases (ST3, ST4, ST6). Each has exit status 0, over 60 days under `passive`:

| case | study | unbroken run, and the study now |
| --- | --- | --- |
| a tank of 240 m3 that drains in four weeks | 0 spills | 13 spills, 667 m3 |
| a detention tank whose pump starts at 2.8 m | 0 spills | 5 spills, 2,334 m3 |
| a tank with Green-Ampt seepage | 9 spills, 2,868 m3 | 15 spills, 7,712 m3 |

## The cause

Both halves of a cut knew only part of the state. The check compared one number, the city's storage, with a tolerance from the whole city's inflow and from every pump's
start and stop depths. A join restored `transfer_water`, a second list of members beside the checkpoint's, which lacked the soil under tanks, the PID errors, the aquifers
as the sewer had left them, and the dry-weather detector. The rules' step also restarted at each cut, which moves a `RULE_STEP` that does not divide an hour.

## The fix

1. A join is `restore_state` and a new clock. The second list is gone, so state that a checkpoint has cannot be missing from a cut. A joined segment needs no warm-up.
2. The check compares each node, tank soil and aquifer with its own tolerance, and every pump's setting. The old check of the total stays, so no cut passes that failed before.
   The scale is the store's range in the earlier segment, and not its capacity: a lagoon that gains 0.3% of its capacity in each segment would otherwise be reset for ever.
3. A tolerance of 0 runs each segment once, from its predecessor. It is the default for a record that takes a minute or two, and for a model with an outfall that drains onto
   land, whose surface no check compares.

The third exists because no tolerance can keep the phase of a wet well. It is never forgotten, so only a serial run has it, and it moved one outfall of 255 m3 by 5%. A serial
decade of Lindmere under `passive` would take three times the whole study, so large records keep the tolerance and that error.

## The allowance for cycles

Lindmere, 60 days from 2014-05-01, 24 cuts for each policy. The old program joins none, in 501 CPU s. A swing is the lesser of a store's largest rise and fall in the last 12 h,
so a tank that only drains or fills has none.

| allowance of a node | cuts that fail | why |
| --- | --- | --- |
| its swing | 15 of 48, and 707 CPU s | below several pumps, the other run's pulses coincide as none did in those 12 h: up to 1.6 swings |
| only what moves besides one rise and one fall, which would exclude tides and the day's sewage | all 6 that ended before it was stopped | a wrong guess: some wells cycle only about once in 12 h |
| **twice its swing, if any link cycled** | 1 of 48, on the stored states of the first row | a node that still held 3.8 m3 of rain |

A whole study with the last row, after the storage trial had changed, joined none, gave the old program's `passive` totals, and took 469 CPU s. The machine was overloaded and
`mesh` differs, so that shows only that the cost is within the noise. The stored results grew from 29 to 32 MB.

The price of the last row: in a model with a cycling pump, a slow tank that also follows the day's sewage may be off by twice that swing. The price of the whole fix falls on networks
with a long memory, whose `mesh` segments now run twice, the second time in sequence.

## Tests

`tests/study/test_differential.py` compares towns from `random_towns.py` with unbroken runs, by default and at a tolerance of 0.5%. The old program fails all six of its seeds, and 7 of the
first 12. `CutState.EachVolumeHasItsOwnTolerance` and `SegmentPlan.WithoutATolerance...` cover the check and the serial plan.

| 300 new towns (seeds 100 to 399), `passive` | within 1% at each outfall, with the same counts |
| --- | --- |
| by default, which is serial at their size | 300, each with identical volumes |
| at a tolerance of 0.5%, as a large record has | 286. The 14 were not traced one by one |

Under `mesh`, 20 towns (seeds 500 to 519) ran with two radio seeds each, not eight, and broke no promise. The mean river spill of 18 is within 0.3% of unbroken runs'. One is 1.4% lower,
with a standard error of 1.0%, and one spills under 0.05 m3 unbroken and nothing in the study.

The model of FD3 was not available. Over 50 days, of which 19 have its storms, `polder-1002` gives 24,535 m3 under `passive` both ways, and 14,506 against 14,403 m3 under `mesh` with one seed. It now runs
in sequence, in 28 s.

## What the change broke on the way

- Under `passive`, a segment with an order commissioned its own city, so the storage trial started from the inherited state. The old join ignored the state's header; the new one refused it.
  Commissioning is now of the record.
- At first only `passive` ran in sequence. In town 511, `mesh` then had another phase at a well that no controller affects, so its mean of eight seeds was 13.7% under unbroken runs, and the
  saving read 78 m3 for 51. Both policies now keep the phase, or both lose it alike. `test_the_phase_of_a_wet_well_is_no_effect_of_control` shows that.
- With `passive` first in the queue, a frozen Dask worker could hold the only segments of a policy that had no measured rate, and the study waited for ever. Such a policy now borrows the other's.
