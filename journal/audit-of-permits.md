# Auditing a missing rain permit

**Status.** A surge now passes for runoff only where no covering gauge counts rain; see [runoff-filter](runoff-filter.md).

**Problem.** A handover exempts a site's whole release from P4. With permits, a controller that claimed to have none could hand over for ever, and the audit took its word.

**Where the claim is recorded.** A row for each change of state needed a new evidence file in both hosts. Log records can be lost with a disk. `HandoverRow` already exists once a
minute, and had two bytes to spare once its seconds saturate. It holds the last denying state of its minute, because a denial of one decision between two rows would otherwise
reset the ten-minute allowance unseen.

**What truth can show.** The manifest holds the gauges' true rain, read from the model without the plant's code. The check of a revocation is weaker than hoped: one 0.2 mm tip in
a minute is 12 mm/h, and a site may double a rise, so up to 24 mm/h any rain explains it. The evidence has no frames, so an expiry is judged only where the radio is ordinary and
no fault was near.

**Wrong guesses.**

- The first version took an expiry for unexplained unless a fault was near. 5 of 100 seeds failed; those examined were at 120 s, where a gauge's first minute and the hops outlast the site's wait for its first map. A boot now explains it.
- A controller that ignores every revocation passed all seven storms of a generated city, and Lindmere's `cloudburst`. Their peaks are shorter than the time that the check must allow for the
  filter, the hops and a pump's minimum run. `--steady-rain` exists for that reason, and its first seed catches the bug.

**Measured.** No violation in 112 fault-free runs of 16 generated cities, or in 8 hours each of Lindmere's `cells` and `cloudburst`, with a revocation of up to 2 hours, the limit at that time.

## Tightening it

**Problem.** Any fault at any site excused most checks for 30 minutes, even an outage of the historian, so the fault search hardly checked permits. The converse needed 1.5 times the level for
5 minutes, and 15 s for each hop to the root and back, so a late revocation passed.

**Faults.** The manifest now holds each fault's sites and one of three effects. A level's path is the route from its gauge down to the junction with the site's route, and up from there. An expiry needs every
covering gauge's path to be broken, and the converse only one to work. The excuse ends 3 minutes after the fault, plus the transport.

**The deadline.** Counted rain lags true rain by under one tip, so the gauge's filter reads at least the filtered true rain less one tip a minute. The audit runs a slower filter of its own, which takes
each fall at once. From there it allows 45 s, and each hop's longest delay plus 3 s. At 60 mm/h against 25, two hops away, that is 2.1 minutes from the onset; it was 5.5 or more. It now covers sites that need no
permit, and islands under the local rule.

| `--storage-trial --family standard`, 12 seeds | seeds that fail |
| --- | --: |
| `ignore_revocation`, `--steady-rain` | 12 |
| `delay_rain_maps` (a site takes a neighbour's map only every 50 s), `--steady-rain` | 9 |
| either, `--rain-gauges` | 0: its storms seldom revoke |
| `revoke_without_rain`, `--races` | 12 |

No false alarm in 450 seeds of `--rain-gauges --storage-trial`, 25 each of `--races`, `--devices`, `--steady-rain` and `--plc-programs`, or 6 h of Lindmere's `cells`, `cloudburst` and `faults`.

**What failed.** Excusing a revocation by runoff only by faults in the site's subtree failed three pinned seeds of unrestricted storage: 160 (`--family standard --races`, N5), 60003834 (N15) and 60103007 (`--races`, N48).
In each the reach was surcharged, and its flow swung by 300 to 700 L/s around a true runoff of 30 to 200 L/s, under a tenth of the flood flow. In the second a fault three sites downstream had just
made that site hand over. So a surge passes for runoff, and it travels both ways. That one excuse therefore stays city-wide, for the faults of sites. In the other two seeds the nearest fault was 14 to 22 minutes earlier, so it
may not have been the cause. A false revocation loses stored water and floods nothing, but the estimate should average over the reach's period of oscillation.

With cells of 2 to 10 minutes and 30 to 120 mm/h at each gauge (`--short-cells`), under the faults of `--rain-gauges` and the graded revocations, 300 seeds raised no false alarm either.

## Two false handovers without a fault

Of 1,380 generated storms, 10 failed part 6, and the audit was right each time.

| storms | cause | fix |
| --: | --- | --- |
| 8 | Under a patch of rain, one covering gauge was wet and one dry. A loss burst hid the wet one for one decision, the highest level was then "dry", and that had no expiry time. | A wet gauge counts for 4 minutes, as any evidence does. |
| 2 | Water that drained from upstream passed for runoff for under a minute, which expired the permit at once under dry gauges. | Such gauges only stop vouching, so the same 4 minutes apply. |
