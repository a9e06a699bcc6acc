# Draining gates overflow in dry weather

**Status.** Open, as a [known issue](../README.md#known-issues). At the defaults the median run of `steep-gates-drain-too-far` does no harm, but some radio seeds do.

**Found by** running `steep-gates-drain-too-far` with other radio seeds. It is not fixed.

**Cause**, in the one run that was traced. Gates in series opened together, and sent 0.8 m3/s toward an overflow that passes 0.27. Each reach between them offered its own free volume,
so no grant bound the sum, and the last one filled and passed its inflow.

| variant | of 32 seeds, those that overflow | m3 |
| --- | --: | --: |
| before | 11 | 267 |
| wells store less, as in all rows below | 9 | 205 |
| the dry range does not cap the pressure for 12 h after a storm | 7 | 212 |
| unused least demand is left out of the forecast | 13 | 142 |
| a holder's shortfall is limited by its free volume | 8 | 130 |
| every holder keeps volume for pump runs | 10 | 129 |
| **an opening adds at most 30% to the flow** | 4 | 23 |
| the same, after unrelated changes | 9 | 127 |
| all five | 16 | 177 |

The steps are kept: they cost no spill, and gave the two smallest volumes. The scatter is as large as their effect.

## A second attempt

Five more traces had at least three causes: water still on its way through an empty trunk reads as a negative local inflow, and raises the offer; branches release ten times their demand
as the drain ends; and a pump's run meets a nearly full inlet. Each variant applies only after the storm:

| variant | seeds that overflow | m3 |
| --- | --: | --: |
| none | 11 of 48 | 86 |
| a holder lends no more free volume than its commissioned flow | 11 of 48 | 64 |
| and a negative local inflow counts as 0, and the crest's pressure starts at 80% of the volume | 11 of 48 | 84 |
| an overflow demands at least what its branches release | 11 of 36 | 79 |
| all four | 7 of 36 | 95 |

None is kept. The case's own seed now passes on both plants, by chance, so `test_known_harm` shows the fault.

After a power loss no controller runs, and the PLCs release what is stored. No change of the law was tried for that: it would have to spill the same water sooner, in every large storm.
[A ramp of the fail-safe](fail-safe-ramp.md) does not help.

## The case's own seed fails again

After [the fixes of throttling](throttled-beside-free-volume.md) it adds 1.1 m3 on the native plant and 4.7 on SWMM. A review saw harm in 5 of 14 runs, and in none on b596f85.
With radio seeds from 101 on, the rate is unchanged: 14 of 48 (88 m3) on b596f85 and 13 of 47 (112 m3) since, and on SWMM 1 of 5 each.
So the case is a strict expected failure of at most 20 m3.

## A third attempt: a margin at the inlet

At the defaults the case now overflows with 2 of 18 radio seeds, by 3 m3. Its own seed passes on the native plant and fails on SWMM. With unrestricted storage, and only after the storm:

| variant | of 18 seeds, those that overflow | m3 | drain-down, s |
| --- | --: | --: | --: |
| none | 12 | 302 | 43,426 |
| an overflow aims at an empty pool | 7 | 333 | 42,166 |
| the inlet asks for 85% of its capacity | 7 | 168 | 46,960 |
| both | 4 | 119 | 46,200 |

Both together are the first gain beyond the scatter, but no cure, and they slow every drain-down by 6%. Neither is kept.

## A fourth attempt: the trunk drains first (CT12)

A site with more storage upstream than of its own aimed at an empty reach, so that it has free volume when its branches open. These are 12 radio seeds of `mixed/60/61340/cells` with unrestricted storage; all overflow in every row.

| the trunk drains first | mean, m3 | standard error |
| --- | --: | --: |
| never | 25.7 | 2.5 |
| once the storm has ended | 17.1 | 2.6 |
| also in rain under 10 mm/h | 24.7 | 2.5 |

It cures no run, and the wider rule loses the gain again, so neither is kept.
