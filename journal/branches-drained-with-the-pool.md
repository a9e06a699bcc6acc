# Branches that drained with a pool passed for a cloudburst

**Status.** Replaced. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares, and with them the detector that this entry corrects.

**Found by** `fault_search --orders` seed 37. A site released 5,646 L/s against a holding of 468, at a true runoff of 231 L/s.

**Cause.** Its pool reached through its branches' open gates. When it opened, they drained too, and reported 1,140 L/s of that as runoff. The site's own runoff
read -400 L/s, which contradicted them, but the detector deducted its error only from a positive own runoff.

**Fix.** A negative own runoff also counts as an error of the reports.

**Test.** `FaultSearch.MixedOrdersFrom21`, which failed without it.

**Cost.** The total spill and flooding of 180 generated storms are unchanged, to the cubic metre. Lindmere's spill changes by +0.2% in `cells` and -1.1% in `cloudburst`.
