# Gates into different nodes added river spill

**Found by** the independent test of 39f8c84: 165 m3 in a city that had passed before, and 6 to 254 m3 in eight that had not.

**Causes.** A site's gates share one setting and one grant.

- Where one was backed up and the other free, the grant shut both, so the tank no longer filled through the first.
- A site demands at most the capacity of its main route. In one city that was 33 L/s, of the 81 that its gates passed.

**Fix.** Commissioning leaves such a site to the model if the trial run shows either.

**Failed attempt.** Leaving every such site with a submerged sill took harmless flow splits of generated cities too.

**Cost.** 60 other cities, in which two thirds of the sites have such gates, spill 18,343 m3 for 16,171.

**Open.** Two of the nine cities still add spill, 6 and 129 m3 at that commit. In the second, a grantor's pressure also throttles a gate whose water never reaches it.

**Tests.** `LeavesGatesThatPassMoreThanTheirMainRoute`, `LeavesGatesWithOppositeFlows`.
