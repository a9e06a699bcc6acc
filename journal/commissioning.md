# A control tree and shares from a real network

**Status.** Partly replaced. Routes, capacities and shares now come from a trial run; see [commissioning-by-trial](commissioning-by-trial.md).

## Problem

Leases need one parent for each site, and shares that fit every bottleneck. Models have loops, flow splits, pipes drawn
backward, overflows drawn as rating curves, and tanks that no catchment drains to.

## The tree

Decided by argument. Hop counts would follow an overflow weir or a high bypass wherever it is the shorter way. Flows from a
passive run would be exact, but would tie commissioning to a plant and a storm. So it is one shortest-path search from the
outfalls, whose costs rank the choices: treatment before any river; a site's own actuators before its bypass; the lowest
outlet; the shortest pipe. A flow split's whole load is put on the chosen branch, which can only make shares smaller.

"Only smaller" was a real fault. `stormmesh generate --sites 400 --seed 401` kept 4,909 m3 more than `passive` at 24 h, over
four storms. We had blamed the drain term of the law. Printing each site's plan showed a share of 71 L/s against a dry-weather
peak of 79 L/s at a trunk gate that can pass 18 m3/s. The site has two gates: one into the 2.1 m trunk, 687 m from the
regulator, and one into a 0.3 m relief pipe, 377 m from it. The route took the shorter, whose capacity then bounded the shares
of the whole branch. The branch could drain only on loans. Whenever one lapsed the gate had to close to its share, and it then
had no reversal left to open again.

A pipe now counts as its length over the square of its height. By itself that took the water left in those four storms from
14,150 to 7,710 m3, against 9,241 for `passive`. River spill over 24 storms on six generated cities went from 221,156 to
220,430 m3. Bellinge and Astlingen did not change at all.

A site with more children than its neighbour table holds could be refused, or the extra ones could hang under a sibling.
The second would make that sibling grant capacity that it does not own. They become roots that keep to their shares.

## Shares

A plain split by area gives a branch with sewage but no catchment less than its dry-weather flow. So peak dry-weather flow is
served first. The factor of 1.05 in the prototype's local rule breaks the sum at the plant, and is not used.

Bellinge's basin is filled only by weirs, so it had no load and no share. Counting its node's volume gave 3 L/s, and the
basin was still full when the second storm came: 12,941 m3 of spill and residue against 10,881 for `passive`. Nearly all of
its 2,900 m3 is in pipes. Counting the whole pool gives 33 L/s and 10,874 m3. Its overflow is a rating curve that is zero up
to the crest, which was at first read as a crest at the invert.

## Storage

A reach's table is the true geometry of a level pool. It sums to 168,000 m3 on Lindmere, up to the crests at regulators. The
pool's area is no guide to the first seconds after a change of flow, so the chamber's area is commissioned separately
(`gates-and-pumps.md`).
