# The pressure law, and where the spill goes

**Status.** Replaced by [demand-curves](demand-curves.md). This is the first release's law, and its parameters no longer exist.

## Problem

On EPA SWMM a tuned central rule spills 592,500 m3 over Lindmere's six storms and the local rule 694,394. The mesh has to
pass the first with noisy sensors, lossy radio, leases and limits on wear.

## Method

Tuning used a throw-away loop of the real law, guard and native plant with an idealised mesh: pressures take 5 s a hop, and
grants follow demands every 30 s with no loss. It ran 8 h of Lindmere in 1.7 s. The real simulator spilled 1.2% more with
the same parameters (554,182 against 547,644 m3), which is the whole cost of radio, leases and fallback. SWMM spills 2 to 4%
more again than the native plant.

An evolution strategy, 20 candidates a generation with fresh storms each time, minimised spill plus penalties for commands,
time over a limit, near trips and gate duty. There were five rounds. The first three used six generated cities. Those have
few pumps, so the last two added 36 storms of our own on Lindmere's network. The six reference storms were never in the
objective, but they were looked at throughout to find faults, and several structural changes came from them. The held-out
figures in `docs/control.md` are the clean test.

Any change of parameter moves a six-storm total by about 0.5% at random, because pump cycles and reversal budgets are
chaotic. Smaller differences below mean nothing.

## Versions

Lindmere's six storms, m3. The native plant's storage was corrected between the second and third rows.

| version | idealised, native | real, SWMM | note |
| --- | ---: | ---: | --- |
| Kalman filter, deadbeat level control | | | `frontal` 90,487 on SWMM, but 96 reversals an hour and 2 trips |
| two time scales, paced reversals, round 1 | 719,063 | | the old storage model |
| the same | 552,517 | 584,139 | 1 trip |
| closing limited by the chamber | 547,644 | | 2.5% less on generated cities |
| rounds 2 and 3, pressure onset from geometry | 542,646 | | |
| offers allow for water in transit | 552,652 | | demands stranded the smaller offers |
| demands follow pressure, draining capped, round 4 | 536,527 | 557,923 | 2 trips |
| margins against the float | 538,739 | 555,396 | no trip; the SWMM run is two small changes earlier |
| guard 4 standard deviations under the limit, round 5 | | 563,660 | the guard alone costs 1.7% |
| full holders drain each other | | 568,865 | `cloudburst` 7,493 |
| the same, but only once a reach has stopped filling | | 563,362 | the default |

## What each part gains by itself

Six storms of our own on Lindmere's network, 7 h, idealised mesh, after round 5. `passive` spills 1,376,980 m3, `local`
667,509 and the law 534,959.

| taken away | spill | change |
| --- | ---: | ---: |
| the last 0.35 m under each limit (`margin_noise_factor = 31`) | 583,663 | +9.1% |
| the peak hold on closing (`peak_time_s = 0`) | 561,750 | +5.0% |
| margins below pumps (`pump_margin_s = 0`, `chamber_margin_s = 0`) | 539,846 | +0.9% |
| the limit on closing (`closing_step = 1`) | 539,182 | +0.8% |
| draining while the plant has spare flow (`free_target = 0.001`) | 537,800 | +0.5% |
| rests between reversals | 536,780 | +0.3% |
| the next reaches' room (`upstream_weight = 0`) | 535,437 | +0.1% |
| the inflow trend at regulators | 533,783 | -0.2% |
| the inflow trend and upstream-first weight at holders | 532,144 | -0.5% |
| the late onset at regulators (`regulator_onset = 0`) | 530,437 | -0.8% |
| water in transit (`transit_weight = 0`) | 530,417 | -0.8% |

So the gain over the central rule comes from holding close to the limit without upsetting the level, and not from cleverer
pressure. The late onset stays because it gained 1.8% on generated cities, whose regulators need their head. The trend
weights gained 0.4 to 0.5% there, which is at the edge of the noise. Water in transit stays because of the stale-news example.

## Tried and dropped

| idea | result |
| --- | --- |
| Sums over a whole district in the priority | Under 0.3% on 24 generated storms. They would also be over 60 s old on arrival. Only the next layer's sums are used. |
| A separate gain for the next holder's pressure | 0, 0.8 and 1.2 were within 0.3%, and tuning took it to the overflows' gain. Merged. |
| Full pressure for 10 minutes after a regulator spills | +0.2 to +0.4% on generated cities, and noise on Lindmere. The room that it saves fills anyway. |
| One onset for every overflow, as a fraction of the crest | Generated cities wanted 0.23. On Lindmere 0.38 already throttled wet districts while the plant idled. The onset is now relative to the depth at which each outlet saturates. |
| Draining a reach in 70 s with no cap | Overfilled regulators between two peaks, 1,200 m3 in one storm. Capped at a multiple of the share. |
| Never asking for less than 0.8 of the share | A holding branch then lent nothing. |
| A time constant for coming back from above the hold level | Tuning drove it from 150 s to 1,900 s. Removed. |

## Where the rest is lost

- **Room unused at the last spill** is the largest: about 9% of 168,000 m3 in a storm that fills the city. In `frontal`,
  2,900 m3 was in wet wells and 4,700 m3 behind gates just below pumps. A well cannot be fuller on average than half a
  minimum run allows. The rest is margins, and gates waiting for a reversal after a surge.
- **The plant below capacity while water is held** looks large in `compare` but is mostly travel time. On two generated
  storms the plant reached capacity within the same 10 minutes as under `passive`, and ran at most 0.08 of 1.37 m3/s behind.
- **Leases and fallback** are the 1.2% above. Under 0.1% of decisions fall back.

The next step would be for a pump to announce its start, so that the gate below opens with it and needs no margin.

## Draining

A generated city that had not been tuned on kept 1,700 to 3,900 m3 more than `passive` at 24 h. One of its branches had much
storage and shares barely above its dry-weather flow. Draining was capped in shares, and each full holder's pressure also
stopped the next one from draining. Letting only overflows stop it removed a fifth of the residue, and a cap of at least the
reach's volume in 2 h most of the rest. Totals over a dozen storms did not move, and we took that to mean no harm. It was wrong: `cloudburst`, which the districts can almost
hold, went from 1,109 to 7,493 m3, because they were flushed into their regulators during the burst. Both changes now apply
only once a reach has stopped filling. That is a real trade: over that city's four storms the residue is 12,177 m3 with neither,
3,370 with both always, and 5,442 as it stands. The real cause was its route, and the residue is gone ([commissioning.md](commissioning.md)).

## Stale news and two branches

A loan of room / 60 s keeps arriving for the 20 minutes that the water takes. In `examples/stale-news` with the idealised
mesh, allowing for 0, 0.5, 1 and 1.5 times the travel time spilled 2,086, 1,061, 7 and 0 m3. On the real radio, with 180 s
of response added, 1.2 still spilled 5 or 6 m3 for 3 seeds of 12, and 1.4 for none. At 3 to 5 s a hop even the naive
variant spills nothing, because its loans expire on the way, so the example uses 1 to 2 s.

In `examples/two-branches` the gates first hunted at 9 reversals an hour. A grant that followed the demand down forced
moves that the deadband would have spared, so the demand now covers the deadband. Discretionary opening now stops at 6
reversals, which cost 0.2%.

## Earlier findings

Confirmed: delay is nearly free under a smooth law; holding before the plant is at capacity loses; time-to-full and equal
filling end up close; good rules save about 1.5% on Astlingen. Wrong guess of ours: that estimation and noise would be
minor. Wear and surges took most of the work (`gates-and-pumps.md`).

## After the slack in a pump's run

Shortening a pump's planned run for P4 ([fault-search.md](fault-search.md)) moved the six storms on SWMM from 563,362 to
562,386 m3, and the held-out seeds 401 to 405 from 468,362 to 466,984, against 467,094 for the central rule. Both cross their
targets, but by less than the 0.5% that any small change moves a total, so neither is a real gain. The comparison with a
perfect radio (463,071 against 468,362, or 1.1%) was made before this change and not repeated.

With the route, the spilling regulator and the pump's loan corrected, and the shorter cycle, three commits gave 559,728, 562,068
and 560,333 m3 on SWMM. The spread between them is the noise, and the margin on 563,000 is still inside it.

## A limit cycle between the regulators and the inlet

`stormmesh generate --sites 600 --seed 403`, `double-peak.toml`, spilled 4,715 m3 under `mesh`, 3,258 under `local` and 1,865 under
`equal-filling`. Seed 403 has now been used for diagnosis, and is no longer held out.

The trace of releases showed all three regulators in phase, with a period of about 70 minutes. They opened to 1.5 to 2 times the
flow that `local` passes, then shut completely for 20 to 30 minutes. They hear the same pressure from the inlet, over a kilometre of
interceptor away, their band is narrow, and the rests between reversals add delay. One shut phase came just before the
second peak, so the regulators met it with less room, and another while one of them was spilling.

| change at regulators | that storm, radio seeds 403 to 405 | Lindmere, native | cities 301 to 305 | cities 401 to 405 |
| --- | --- | ---: | ---: | ---: |
| none, but with the bound on duty | 4,162; 5,335; 4,389 | 544,771 | 196,521 | 462,432 |
| at least the share from 97% full | 3,578; 4,807; 3,824 | | | |
| at most 1.3 shares below 90% full | 2,395; 2,310; 2,448 | | | |
| at least 0.6 shares | 2,160; 2,021; 2,219 | 545,023 | 204,224 | 465,129 |
| at least 0.3 shares | 2,456; 2,491; 1,716 | 543,950 | 196,585 | 461,891 |
| the same, but at most `drain`; chosen | 2,456; 2,491; 1,716 | 543,675 | 196,244 | 461,863 |

The upper limit works as well here, but it would keep a wet district from borrowing, and was not run elsewhere. On SWMM, Lindmere's six
storms went from 561,420 to 561,377 m3 with the plain floor, and to 562,914 with the chosen one. That is only 86 m3 under the target.
The floor has a real cost in `cells` on SWMM: 1,927, 796, 1,060 and 535 m3 more for seeds 1 to 4. For seed 1, `double-peak` gains 1,536 m3
and `heavy` loses 987; those were not repeated. `regulator_floor = 0` restores the earlier law.

The plain floor broke P4 in fault seed 1046. An empty regulator stayed wide open, because that is its setting for 0.3 shares at the minimum
head. A surge then raised it by 1.3 m in a minute, faster than a stroke of 180 s can follow. Limiting the floor to `drain` shuts
such a gate as before. The same could still happen to a dry, wide-open gate with a small holding and no pressure; 4,000 fault seeds did not show it.

`cloudburst` in city 402 still spills under 0.5 m3 more than `local`. That was not examined.
