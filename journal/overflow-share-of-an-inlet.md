# Commissioning lent an overflow that does not exist

**Status.** Replaced. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares. The audit keeps these rules only for the evidence of earlier releases.

**Found by** the independent test of the clients. A plain run of EPA's `user3` model with `--treatment SAUBOUT` broke P4 at 0 s: overflow shares of 31 m3/s against a capacity of 0.

## Cause

The audit was right. A sewer above the node usually drains to a river pump, so commissioning took the pipe from there for a diversion, and rated it backwards with the node full to the rim.
Reading the audit's rule showed a second way to disagree: a weir that lies under the sill of the route to treatment is the node's outlet, and the audit counts it in the offer.

## Fix

An overflow's capacity counts only links that lead away from the node, over a crest above every sill on its route to treatment. All 60 pairs of a public model and one of its outfalls now pass part 5.

## Tests

`FloodFlows.P4AnInletPipeIsNotShared` and `P4AWeirUnderTheSillOfTheRouteToTreatmentIsNotShared`.
