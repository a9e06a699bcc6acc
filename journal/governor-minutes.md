# The governor meters P4's own minutes

**Status.** Partly replaced. The governor remains, but [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares.

## The problem

[The first governor](release-governor.md) estimated the exempt flow with filters, and kept their peak for the look-back. Under `local`,
1,500 storms on as many cities (seeds from 50000, 7 h each) had 16 with a P4 violation at a gate and 38 with over 12 reversals.
The two pull against each other: whatever closes a gate sooner costs reversals.

The 218 of those storms that came near either limit are the **hard storms** below. They were selected by failing, so any change
halves their violations by chance alone. Counts on 900 further storms, and near misses of the audit's tolerance, told more.

## Tuning does not help

Twenty single changes of the driver's constants and model gave 26 to 53 hard storms over 12 reversals, against 38. The only clear gain, a lower floor, cost 0.5% spill.

A wrong guess, made for the second time: the plots show a slam to the allocation when an exemption expires, and a surge that
reopens the gate. So a small, early closing that just refills the full band should be gentler. It gave 80 storms, not 38, and 67 to 90 in nine variants.
Twin pumps that take turns pulse every 345 s, with a swing higher than the band. A gate that follows them promptly makes two reversals for
each pulse. A lazy one drains deep and skips some.

## What made the violations

Eighteen failing fault seeds at gates, and the storms, had these causes:

| cause | seeds | remedy |
| --- | ---: | --- |
| After a takeover or a pause, the governor backed the present flow for two minutes. P4 backs only the mean of the hardware's last minute, and nothing after a pause | 10 | no such grace, and true elapsed time |
| A slow gate that closed late after a surge; not traced further | 1 | none of its own |
| A false cloudburst | 3 | [the overflow share](cloudburst-reserve.md) |
| In a wide pool, the peak of a noisy estimate, which also lagged a recession by ten minutes | 3 | the mean of the whole look-back |
| A tank that drained through a gate at rest | 1 | no rest once the tolerance is spent |

In the storms it was nearly always alignment. A surge that rises and falls within one of the audit's minutes has no inflow there, while a filter sees its peak.
A minute at the flood level is backed at its release, even where the inflow was higher.

## The design

A site cannot know where the minutes begin. `ExemptionWindow` applies the audit's rules to the minute that ends at each decision, with a margin
for noise. That gives six alignments, and it relies on the worst.

| hard storms, `local` | P4 broken | over 12 reversals | spill, m3 |
| --- | ---: | ---: | ---: |
| filters | 16 | 38 | 2,222,613 |
| filters, with the first and third remedy | 5 | 50 | 2,221,539 |
| worst alignment | 0 | 83 | 2,222,201 |
| that, and a worn gate draws on its overflow share | 0 | 0 | 2,229,022 |

The last row also has the first version of the overflow share. Under `mesh` a worn gate had always borrowed the flow of its pulses. A default share makes the same possible with no radio.
It draws only what it is releasing already, plus 15%, to prevent a forced closing. The draw is added to the allocation, so it also raises the bound on an opening toward the ceiling. The alternative was a hold depth that leaves one
pulse's volume free. That also ends the wear, for 1.4 to 2% more spill.

Three later failures each added a rule. A tank that filled backwards through its gate took the gain for inflow, so a minute with under 0.2 m of head loss now
backs nothing. A run of spikes passed for a surge, so neither does one with a step of 1 m. And "about to fill" holds in only some alignments, so it
does not count toward the mean, and a crest does not use it.

Of 19 P4 failures in 38,000 later fault seeds, 7 passed once only a level in the full band could start a pump's exempt run or a worn gate's draw.
The two changes were not measured apart.

## What could then go

Each switched off by itself, on the hard storms and half of them under `mesh`. The wear cost is the sum over gates of ((reversals - 8) / 5) squared, from nine on.

| switched off | wear cost | over 12 | float trips | kept |
| --- | ---: | ---: | ---: | --- |
| nothing | 57 | 0 | 29 | |
| passing the flow that still fills the reach in time | 56 | 0 | 30 | no |
| the metered inflow for a worn gate's openings | 49 | 0 | 36 | no |
| waiting a minute after an opening | 57 | 0 | 29 | no |
| closing early for an expiring exemption | 45 | 0 | 27 | no |
| the meter's slow estimate | 51 | 0 | 34 | no |
| these five together | 40 | 0 | 24 | |
| not closing into a surge | 58 | 1 | 29 | yes |
| keeping the last reversals for the flood level | 67 | 13 | 29 | yes |
| spacing cycles by choice | 90 | 1 | 30 | yes |
| free volume for a pump's start | 56 | 0 | 41 | yes |

Removing them exposed an old fault. The deadband by volume is 5% of the reach per horizon, which with `horizon_s = 60` was more than a tank's gate
can pass. Once shut, it never opened. The deadband is now at most a part of the allocation.

## Regulators under the local rule

A regulator that throttles to its share spills more than without control when rain falls on its district alone, or when a second storm finds its pool undrained.

- Holding 0.3 of the band under the crest cost 0.6% on Lindmere, and changed no harm there.
- Letting a regulator pass its whole capacity while the sewer below is low, with P4 ignored, cut such storms from 15 to 5 of 126. It cured every `patch`
  storm, no more than one `back-to-back` one, and spilled 4.4% more in all. It would also need a share of the next overflow, and a proof of rain that a regulator does not have.
  It was not built. The next thing to try is the same draw, but only once the pool is half full.

## What is left

- A worn gate closes slowly after a surge, and its draw lets it. In `steep-gates-drain-too-far`, J141 so empties its reach into the 82 m3 of regulator J127, which
  overflows 22 m3 in dry weather. It shows with the case's own seed and 1 of 6 others since the last change to the governor, and showed with none of the seven before.
  Next: end the draw once the level has left the full band and the pressure downstream is high.
- A gate with no overflow below it has no share, so pulses can still take it past the wear limits. The unit tests of such a gate pass narrowly.
- A tank that drains 60 L/s through an open gate, with no head loss, came to 1.03 times the tolerance in one fault seed. The site sees that flow only in a slow fall of its level.
- While an off-line tank filled backwards at 2.7 m3/s, the native plant showed the small junction below its gate 0.08 m under the tank. The gate's rating needs 0.27 m over it.
  The likely cause is an oscillation from step to step that samples alias. It was not examined.
