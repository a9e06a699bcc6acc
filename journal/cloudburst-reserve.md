# Freeing storage ahead of a cloudburst

**Status.** Replaced. [rain-permits](rain-permits.md) removed the reserve and the overflow shares. The flood flow remains.

## The problem

Empty pipes damp a peak, and control fills them on the rising limb. In `cloudburst-floods-streets` that added about 800 m3 of
flooding where `passive` has none, and 4 in 10 extreme storms on generated cities failed the check.

The sections up to "A second design" describe the first one, with overflow loans and flood flows from pipe capacities.

## How early

With every gate opened at a fixed time, the case adds nothing up to 6,900 s, 6 m3 at 7,200 s and 141 m3 at 7,500 s. At 7,200 s the
runoff is only about a quarter of what the pipes carry, a load that most of Lindmere's storms reach somewhere. Only the rise tells the
two apart, and not cleanly. A false alarm is dear: Lindmere stores about 12 mm of rain, and a recession refills little of it.

## Detecting it

The load is the subtree's runoff over the flood flow, which is set by the weakest pipe on the route to the next overflow. A site's own
outlet was the first guess, and triggers too late at oversized gates: 1,414 against 665 m3 added in 47 storms.

A trunk gate cannot see runoff that gates upstream hold back, and takes their opening for rain. So each report now carries the
subtree's runoff. Added flooding under `mesh` in the case, and Lindmere's six storms, one run each:

| variant | case, m3 | Lindmere, m3 |
| --- | ---: | ---: |
| no reserve | 777 | 587,218 |
| all or nothing, lead of 1,200 s | 104 | 594,727 |
| the same, 2,400 s | 4 | 621,096 |
| the same, emptying in 400 s, not 180 | 13 | 612,384 |
| growing over a span of 0.3, lead of 2,400 s | 56 | 600,731 |
| span 0.05, 2,400 s | 8 | 616,423 |
| span 0.3, 3,300 s | 1 | 620,684 |

Flooding outranks spill, so the choice is a span of 0.2 and 3,000 s. These two are fitted on that case and on generated storms, whose
rise is Gaussian. Three wrong guesses: emptying faster (90 s) adds the dump to the peak, 247 against 133 m3; the budget for running
time left the trunk gates 40% open, which was most of the flooding that remained; and a large tank must keep no reserve, or it dumps a
storm that it could hold. Applying that last rule to wells was a fourth: one just over the threshold added 462 m3, against 7.

## Backing the release: both ways

**A grant.** The release becomes the site's least demand, and the overflow below lends its own capacity to least demands. Part 3 of P4
counts that capacity. It can be used however often, and it opens gates from the bottom up. Without it, 17 storms add 66 m3, not 25.
The price is a departure from the rule on offers: at Lindmere's overflows that capacity is 11 to 139 times the outlet's, so part 3
can hardly fail there. Offers above the outlet still go only to least demands, but a unit test checks that and the audit does not.
The grant needs the mesh and an overflow with a gate or pump of its own, since a site without one only passes on its lease.

**An exemption.** The audit exempts a site while the true runoff into its subtree is above a part of its flood flow. A threshold on the
rise as well would cover fewer minutes, but a site cannot prove a rise. So the site uses the exemption only once the water that has
arrived is a quarter above the audit's threshold. Site minutes that it covers in Lindmere's five storms other than `cloudburst`:

| threshold | 0.3 | 1/3 | 0.4 | 0.5 |
| --- | ---: | ---: | ---: | ---: |
| covered | 1.20% | 0.85% | 0.42% | 0.16% |

The review counted actuator minutes and added part 4's look-back, which put 1/3 at 1.006%. The threshold is 0.375, which covers 0.65% by that count, and 1.69% of `cells` alone. Raising it took the
case under `local` from 388 to 517 m3.

Two false proofs broke P4 on the way. A well's level shows a false inflow within each pump cycle, and the reported runoff can count
water twice while sites fail.

Both are kept: the grant acts early, and the exemption is all that the local rule has.

## The local rule still floods

Under `local` the case still adds 517 m3, against 857 without a reserve. The trunk gates are blind, their shares are a few percent of the pipe,
and the exemption starts some minutes after the last useful moment. What would end it:

- Standing shares out of the overflow's capacity, up to the exempt load. Part 4 could then never fail at a gate without an overflow,
  so this was not built.
- An exemption from a load of about 0.2, which would cover several percent of ordinary storms.
- Not holding water in sewers without a mesh, which gives up most of what `local` saves.

Each changes a promise or the design's rule, so it is left open.

## River spill under the local rule

A regulator that throttles to its share meets the peak full, and spills what `passive` would have buffered. Keeping 0.6 of the full
band free, while the sewer below is under half of its limit, cut the storms with added river spill from 5 to 2 of 123. But a wide pool
must then be drawn down after a spill, and that broke P4 in three Lindmere scenarios and 625 times in Astlingen's year. Keeping the
height free only until the level first reaches the crest left 11 violations there, and 3 such storms. It was removed.

In `few-gates` 30/7, P4 holds the gate to a quarter of its capacity for 40 minutes, and no gate upstream stores enough to make up for
it. In `hill-town`, the likely cause is that control cycles a large pump which runs steadily without it, and each run passes the weir.

## Water from another subtree

In a generated city of 24 sites, a manhole's route runs over a relief pipe, and most of its water still reaches a gate that is not on
that route. Under `local` the gate saw 450 L/s, claimed the exemption, and broke P4 four times: the audit saw 176 L/s of runoff.

- Counting such water in the audit would be truer to the hydraulics, but widens an exemption.
- Commissioning now adds the capacity of such links to the flow that proves no runoff. On 230 `cloudburst` and `extreme` storms, storms
  with a P4 violation under `local` fell from 6 to 5, and added flooding went from 8,777 to 8,785 m3, and from 664 to 680 m3 under `mesh`.

A site that has reports from its branches deducts nothing, so the same fault is still possible there under `mesh`.

# A second design

The first left 19 of 115 `extreme` storms with added flooding under `mesh` and 62 under `local`, cost Lindmere 35,000 m3, and made
part 3 of P4 almost vacuous. It had also been fitted to Gaussian storms only.

## The test set

46 generated cities, two of each family, each with its own seed (41000 to 41045), since the families of one seed flood alike. Each gets
its `extreme` storm, and uniform storms scaled to that one's peak: `slow` (Gaussian, 45 minutes), `double` (40% of the peak, and the
peak 90 minutes later), `real` (one of the 24 heaviest 20 minutes at Bellinge, with the rain around it), `fast` (10 minutes), a block and a ramp.
"9: 122" means 9 storms over the limit for added flooding, and 122 m3 added in all 46. `case` is `cloudburst-floods-streets`. Lindmere's
figures are thousands of m3 for `cells` + `cloudburst`, one run each, with a scatter of about 2. Without a reserve they are 90 + 1 under
`mesh` and 114 + 2 under `local`.

| step, each on top of the last | `mesh`: `extreme` | Lindmere | `local`: `extreme` | `case` | Lindmere |
| --- | --: | --: | --: | --: | --: |
| first design | 9: 122 | 111 + 19 | 23: 3,246 | 517 | 131 + 14 |
| overflow shares for loans | 8: 112 | 108 + 19 | 18: 538 | 121 | 145 + 35 |
| flood flows by trial; no freeze in a drawdown | 6: 72 | 93 + 6 | 17: 345 | 146 | 123 + 19 |
| a pump's run raises the least load, and is not deducted | | | 13: 203 | 143 | 121 + 21 |
| twice the lead under the local rule | 6: 72 | 92 + 8 | 9: 175 | 0 | 138 + 62 |
| pumps start early; no rise after a reserve's end | 2: 22 | 91 + 8 | 6: 118 | 0 | 134 + 61 |
| a lead of 4,000 s under the mesh | 2: 21 | 93 + 15 | 6: 124 | 0 | 133 + 61 |

Other parts of the law changed between the rows.

## Overflow shares

The first design rejected these because part 4 could then never fail at a gate. A recorded draw removes that objection for a faulty release, but
not for a controller that records draws without cause: [the review](review.md) passed one that always draws. A share counts only
in the minutes in which the site says that it uses it, only up to the flow that it names, and only in rain or after a full reach. The host
writes one row for each such decision, so a dead controller draws nothing and no state has to be ended.

- The label `safety` as the evidence would have given every full site the share. A new `Reason` would have changed stored formats.
- Shares go by runoff, which nests by itself. They are 2 to 4 times the flood flow in the generated cities, and gave the same results as
  an unlimited release (18: 538 against 18: 562). So the loans are deleted and part 3 is strict again.
- The exemption stays for a site with no adequate share, as where the weir is at a manhole without a controller. Other sites no longer
  claim it, which ended the P4 failures by false proofs.

## Flood flows by trial

The trial now runs on to 120 mm/h. A flooded node counts for each node below it that backs up to it through full pipes. Lindmere's median
flood flow was 44 mm/h by capacity and is 57 by trial; `storage-town`'s was 153, from oversized gates, and is 91.

| flood flow, under `mesh` | `extreme` | `slow` | Lindmere |
| --- | --: | --: | --: |
| by capacity | 8: 112 | 8: 251 | 108 + 19 |
| by trial | 7: 118 | 9: 1,119 | 97 + 5 |
| 0.8 of that | 7: 77 | 5: 365 | 104 + 12 |
| by trial, and at most the outlet's capacity (*) | 3: 44 | 2: 34 | 104 + 12 |
| that limit for pumps only (*), chosen | 3: 44 | 1: 39 | 102 + 7 |

(*) With pumps on their floats, as below. Holding each kind of site open in turn showed that wells alone caused the floods in `slow`: their
volume delays the trial's flood to twice the pump's capacity. A gate's reach does so too, by up to 2.2 times in a unit test's large tank, and
that is not corrected.

## Faults in the forecast

- **The load was frozen while the level fell.** That state lasts up to 12 minutes, so gates closed again in mid-cloudburst, and the thaw was a
  false rise. Removing it took `double` from 7: 135 to 4: 41, and Lindmere from 102 + 7 to 93 + 6.
- **A site left to the model reported its runoff, and the next one measured it again.** An open gate with no head loss also has no usable
  rating: one reported 500 L/s hours after the rain. Such a site now only forwards its branches' figure.
- **Steps looked like rises**: the estimate after a boot, a first report, a well's rebound after a stop, a pump's run behind an open gate.
- **The closing after a reserve started the next one**, every 1,000 s, which broke the duty limit in five of Lindmere's twelve runs. Raising the
  remembered peak 1.6 times left two, and took `double` from 30 to 65 m3. Raising the base of the rise for a few minutes left none.

## The last few m3

With every actuator open from the start, 4 storms still added 4 to 10 m3. Pumps on the model's floats added none. The first guess was that
the law pumps wells too low, and stopping as the floats do changed nothing. The cause was a start 10 to 20 s late, by the noise margin and the
decision period. Starting earlier by 2, 4, 8 and 16 standard deviations, plus 15 s of rise, gave 3: 33, 2: 22, 2: 21 and 3: 49, against 6: 72.

## The local rule

| under `local` | `case` | `real` | Lindmere, with `double-peak` |
| --- | --: | --: | --: |
| the mesh's lead of 3,000 s and least load | 143 | 23: 1,081 | 121 + 21 + 73 |
| the rise scaled by the subtree over the own catchment, at most 2 | 35 | 18: 735 | 132 + 50 + 82 |
| at most 4 | 20 | 17: 656 | 141 + 56 + 90 |
| at most 2, and 1.5 times for every site | 0 | 16: 596 | 139 + 65 + 92 |
| 1.5 times for every site | 32 | 17: 733 | 129 + 45 + 80 |
| 2 times, chosen | 0 | 16: 623 | 136 + 66 + 88 |
| 3 times | 0 | 15: 604 | 148 + 75 + 106 |

The own catchment is a poor rain gauge. When a reach upstream fills, its whole runoff arrives at once and is scaled too. A model of the
storage upstream that faded the scale out left 59 to 87 m3 in the case. One factor does as well and needs no commissioning.

This is the dearest choice here: about 80,000 m3 of Lindmere's six storms under `local`, and 7% of the spill in generated `cloudburst` storms.
Flooding outranks spill. The factor is fitted to the case, which passes from 1.75 on, and it halves the flooding in `real`.

## The lead under the mesh

The case passed with 3,000 s on its own radio seed only by luck. After a change of the market, eight other seeds gave:

| lead, s | 3,000 | 3,400 | 3,700 | 4,000 | 3,000, all or nothing |
| --- | --: | --: | --: | --: | --: |
| `case` | 8: 725 | 8: 227 | 3: 43 | 0: 0 | 0: 8 |
| Lindmere | 91 + 8 | 93 + 11 | 92 + 13 | 94 + 15 | 94 + 17 |

## Result, on seeds 42000 to 42045, first used after the last change

| | `extreme` | `slow` | `double` | `real` | `fast` | block | ramp |
| --- | --: | --: | --: | --: | --: | --: | --: |
| storms that flood without control | 29 | 15 | 12 | 22 | 11 | 4 | 4 |
| `mesh`, first design | 6: 73 | 10: 478 | 10: 496 | 19: 987 | 1: 42 | 1: 18 | 0: 3 |
| `mesh` | 2: 25 | 4: 69 | 6: 241 | 15: 644 | 1: 2 | 0: 0 | 0: 0 |
| `local`, first design | 24: 2,287 | 12: 872 | 10: 631 | 26: 2,148 | 16: 372 | 6: 131 | 3: 28 |
| `local` | 3: 192 | 2: 35 | 6: 147 | 20: 997 | 3: 20 | 0: 2 | 0: 0 |

Lindmere's six storms spill 594,934 m3 under `mesh`, against 622,008, and 756,234 under `local`, against 678,049.

**Real cloudbursts still add flooding.** They jump from 10 to 80 mm/h in five minutes, after rain that has filled the reaches. Opening from
a load of 0.2 whatever the rise left 9: 244 of 14: 902, and cost Lindmere 133 + 63. A rain forecast is the missing input.
A steady runoff that counts 2.3 times, with a peak remembered for 30 minutes, took `real` from 14: 919 to 12: 716, but cost 4,000 m3 and added
river spill in one storm. A reserve that ends in 600 s gave 14: 379 against 15: 644 on the later seeds; 900 s cost Lindmere 18,000 m3.

After these runs, wells went back to the mesh's least load under the local rule. A lone well's rebound reached 0.13 to 0.15 in dry
weather, drew on the share with no rain, and broke P4 in three storms of `lowland-town` 10012. Flooding on the first set stayed as it was.
