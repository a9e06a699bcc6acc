# Pump stations after faults, and what their runs do downstream

**Status.** Partly replaced. The governor remains, but [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares.

Pairs of figures are `mesh` / `local`. Storms are those of `benchmarks/sweep.py` on 60 sites, one run each, and other parts of the
law changed between the measurements. Counts of rare events are chaotic: a difference of one or two is noise.

## P4 at stations

In 1,150 storms (seeds 9301-9305) none of the 33 P4 failures was at a pump. In the fault search 28 of the 42 seeds with a P4
failure were, nearly all at a lone pump, whose tolerance is 150 s of its flow against a minimum run of 120 s.

| cause | example | change |
| --- | --- | --- |
| No start left, so the pump ran on for 10 minutes. The flood level outranked the governor. | `--races` 6000826 | The governor always stops it. If the well then fills, the float starts it: a fault may cost a trip, not a promise. |
| The start history held only the law's own starts of this boot, so the wait seemed 3,480 s where it was 1,000. | `--orders` 903516 | Starts are recorded from the readings. The oldest recorded start, or else the last change of state, bounds the wait. |
| A reboot forgot the excess, and gave the run a takeover's grace although the hardware had never tripped. | `--races` 6000803 | A run that the governor has not seen whole ends with its minimum run. |
| The hardware started the pump 10 s before the controller took over. The audit's grace is that minute's mean flow, a sixth of the pump's. | `--races` 6000377 | The hardware keeps the minimum run that it began. |
| A false cloudburst after a boot, or when a branch's reports return. | `--orders` 907376 | In the detector; see [cloudburst-reserve.md](cloudburst-reserve.md). |

The first four were built together. With a governor that, like the audit, ends a well's full state at a minute of negative inflow,
they left 5 of the 28 seeds. With the new governor and detector none is left.

The fourth moves no water: no command can end a minimum run. It only changes who answers for it. The alternative was to let the audit
take the pump's whole flow for the grace, which would have loosened it.

Not built: reading earlier starts from the site's log at boot. Once the governor always wins, the history only decides how often the
float trips, and a lost disk needs the bound anyway.

The governor's stop has a price. Cloudburst starts were not spaced, and a reserve that came and went spent five starts in 25 minutes.
The sixth run was stopped, and the float made a seventh start, in 9 of 4,600 storms.

| starts for a reserve | trips in 4 such storms | added flooding, m3 |
| --- | ---: | --- |
| unspaced | 4 | 78 / 500 in 60 cloudbursts |
| always spaced | 0 | 96 / 820 |
| unspaced while the starts left, at the usual spacing, reach the next expiry | 1 | 78 / 500, but 141 more in one slow storm |
| unspaced only if the reserve needs the pump's whole flow; chosen | 0 | 122 / 404 to 130 / 405 in 42 other storms that flood without control |

Letting a run use the governor's volume up to 10 s before its end, not 30 s, ended two trips in 80 storms and broke P4 in two.
The governor credits about 20 m3 after each start, while its meter lags, and the 30 s cover that.

## Gates below pumps

A hold depth that leaves one pulse's volume between the full band and the limit does end the cycling. On 200 storms of the hardest families:

| free volume, in pulses | over 12 reversals, `local` | P4, `local` | float trips, `local` | spill, `local` |
| ---: | ---: | ---: | ---: | ---: |
| 0 | 31 | 9 | 6 | 1,756,737 |
| 0.35 | 19 | 8 | 1 | +0.2% |
| 0.6 | 14 | 4 | 0 | +0.7% |
| 1 | 1 | 1 | 0 | +1.4% |
| 2 | 0 | 1 | 0 | +3.4% |

One pulse costs 2.1% under `mesh`, and on Lindmere 7% of the gates' storage and 5,000 to 6,700 m3 a storm. A worn gate's draw on its
overflow share ends the cycling at no cost, so this was not kept. The first guess, that the pumps force these cycles, was also half
wrong: in most traces the pump's flow was a fifth of the gate's swing.

Float trips do come from pumps: 1 m3/s lifts a sealed chamber of 4 m2 by a metre between two decisions. Storms with a trip, of 90 in
`old-town`, `storage-town` and `mixed`:

| change | trips |
| --- | ---: |
| none | 7 / 16 |
| hold so that 10 s of the pump's flow stays under the float | 5 / 11, from 5 / 19 |
| open fully if the level would pass the limit before the next decision | 5 / 15 |
| both; chosen | 2 / 3 |
| the first, and open fully only where the gate must run at full speed anyway | 1 / 6 |

The hold depth takes 43 m3 of Lindmere's storage, and adds 0.2% of spill in those three families. With 20 s it would take 624 m3.

The same surges raised `suspect_sensor` 24 times in those 180 runs, always at manholes without an actuator: three jumps of over 0.5 m
in a row, and once four. Jumps alone now need six. The readings stay implausible, so P1 is as before.

## A start that floods the discharge manhole

`flooding-below-a-gate` was blamed on a gate. All gates on that route were fully open: the overflow's own head surcharges the pipe,
and without control the surge stops 0.46 m under the rim. A full well lifts about a tenth more, and the first two starts flood.
No hold depth downstream can help, and the well must start. So a run whose start reaches the rim goes on, and fewer starts follow.

| on SWMM, `mesh` | added flooding, m3 (limit 6.07) | spill |
| --- | ---: | ---: |
| as before | 6.6 | 21,381 |
| the run goes on within its allocation | 6.9 | 21,899 |
| and demands its whole flow; chosen | 1.9 | 22,760 |

The first start still floods, and 5 m3 of flooding cost 1,400 m3 of spill. Triggering on the outlet's safety limit, which needs no
new field, added 0.1 to 0.35% of spill in generated cities, where such limits lie far under the rim.

## Staging

In `series-pumps` and `port-town` the inlet spilled and ran dry in turn, with a period of 2,300 s. The station above it switched all its
pumps together, minutes after its goal had changed, because each start and stop waited for the account of pumped volume.
60 storms of those families and `pumped-inlet`, `mesh`; `equal-filling` spills 304,850 m3:

| change | spill | with dry-weather overflow | starts |
| --- | ---: | ---: | ---: |
| none | 304,825 | 4 | 17,191 |
| stop at once if the other pumps meet the goal | 303,394 | 2 | 17,476 |
| start at once if the goal needs the whole pump | 303,760 | 3 | 16,845 |
| both; chosen | 302,370 | 1 | 17,113 |
| both, at 70% of a pump | 302,724 | 1 | 21,304 |
| minimum runs whenever the site holds back | 306,901 | 0 | 26,850 |

Lindmere's `frontal` and `one-sided` fell from 145,236 to 144,936, which is noise. No gain, on either set: minimum runs only near a spill,
a smaller allowance for a growing inflow, and starts within the allocation before the excess is repaid. So the half cycle that a
full well leaves empty is still unused. The factor 1.6 on a free run's volume made no difference any longer, and is gone.

A duty pump used to stop whenever the larger assist could restart. It spent its starts on runs of 2 minutes, and the assist's pulses
followed. 40 storms of `old-town` and `port-town`, seeds 9401-9405:

| change | spill | starts |
| --- | ---: | ---: |
| none | 251,672 / 273,301 | 6,406 / 6,556 |
| a reserve of 15 s, so that the guard does not start all pumps at once | 251,363 / 271,677 | 6,422 / 6,531 |
| and no stop that relies on a larger pump; chosen | 249,635 / 269,659 | 5,562 / 5,383 |

The reserve also cut the flooding below such a station in `old-town/60/10011/patch` under `local` from 16 m3 to 0. A lone pump keeps 8 s: with 15 s
it ran out of starts when its inflow doubled.

## Overflow after the rain, under the local rule

A station's local flow was exactly its part of the bottleneck's capacity, which is rated at the crest. The inlet's pool then never
drained between runs, and each run spilled a few m3 for hours. 90 storms of `port-town`, `series-pumps` and `mixed`, seeds 9411-9413:

| local flow of a station above a bottleneck without control, and of all sites behind it | with dry-weather overflow | spill |
| ---: | ---: | ---: |
| 100% | 20 | 1,167,131 |
| 95%; chosen | 5 | 1,162,827 |
| 90% | 4 | 1,167,699 |

## What is left

- Under `mesh` that storm still floods 6 to 8 m3, when the inflow does need both pumps and the pipe below is backed up. The surge limit
  counts only the largest pump.
- A pump whose flow grows with depth turns a steady 0.3 m3/s into runs of 3.5 once its well stores, and a small regulator below spills them
  (`hill-town/60/10004/patch`). The depth that would avoid this is probably under half of the limit, which P4 does not accept as full.
- Stations that share a reach are not interleaved.
- The town that spilled seven times as much as under `equal-filling` was not reproduced. The oscillation above is the likely cause, and is
  smaller but not gone: `port-town/60/9301/heavy` still overflows 48 m3 after the rain.
