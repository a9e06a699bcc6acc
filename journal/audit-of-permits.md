# Auditing a missing rain permit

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
  filter, the hops and a pump's minimum run. `--steady-rain` exists for that reason, and its first seed catches the bug. A late revocation in a short cell is not audited; only the flooding shows it.

**Measured.** No violation in 112 fault-free runs of 16 generated cities, or in 8 hours each of Lindmere's `cells` and `cloudburst`, with a revocation of up to 2 hours, the limit at that time.
