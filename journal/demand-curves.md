# Control by demand curves

## The problem

The released law won on cities like Lindmere and did harm on others: 4,273 m3 spilled in a 12-site sewer where open gates spill
nothing, and 23% more than `equal-filling` on deep cities. The causes were structural. A site rested at its share, allocation never
saw pressure, offers and demands followed the present flow, and a grant died 60 s from its owner.

## The design

One message replaces four pressures and a demand: the flow that a branch asks for at each of eight pressures. Curves add along the
tree, so every bottleneck can clear its own market in one step, with no integrator and no gain that depends on the distance. The same
curves divide the offer, highest pressure first, and an outfall's weight is a change of the pressure scale. Gates rest open.
`reissued-grants.md` and `commissioning.md` cover the other two parts.

Only the bidding design was built. The released law stands for allocation by shares, so the comparison below mixes that choice with
everything else. Bidding does spread the spill: 68 events against 55 on the tuning set.

## Steps

Spill in m3 on the tuning set: 24 generated cities of all families, one storm each, 9 h, native plant. One run each; repeated runs
with a trivial change differ by about 0.4%. The rows are cumulative.

| step | spill | gate moves |
| --- | ---: | ---: |
| `passive` | 248,190 | 0 |
| released law | 146,900 | 92 |
| first version of the curves | 145,133 | |
| goal clamped point by point like the report; level held under a crest; an overflow at its crest forces pressure 1 | 142,442 | 48 |
| evolution strategy over the constants | 141,500 | 37 |
| P4 against the true level, and stillness in dry weather | 142,095 | 32 |

On Lindmere that first version spilled 596,901 against the released law's 581,388, and the last row 590,456. Treated volumes were
equal, so the whole difference was storage left unused under the depth limits. `level-hold.md` continues from there.

## Wrong guesses

- The inlet's pressure *fell* while it spilled, because its estimator took the spill for a smaller inflow.
- A geometric volume table and one by the plant's own rule spill the same. The second was kept because P4 is judged by the plant.
- **The search shortened `horizon_s` from 3,000 to 1,190 s**, since generated cities have small reaches. At 1,800 s Astlingen's year
  rose from 266,342 to 284,610 m3. Its first 100 days give 11,852, 10,467 and 9,905 m3 at 1,800, 2,700 and 3,600 s. The default
  of 3,300 s was chosen after seeing that, so Astlingen is not an unseen test. A horizon that scales with the storage of the district
  is the next thing to try.
- Offers that ignored what full branches must release anyway made those gates fight P4. Covering that flow cut the cities over
  the wear limit from 9 to 2 of 24.

## Parameters

`[control]` went from 42 keys to 7. That overstates the gain: the law has 118 named constants, 69 of them in the gate driver, and
most were searched or set by trial. The market itself needs few. Nearly all belong to the conflict between holding a level, P4 and wear.
