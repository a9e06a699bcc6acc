# Three releases that nothing backed

**Status.** Partly replaced. The governor remains, but [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares.

**Found by** the fault search and a sweep of river stages. Each run is now a regression test.

| run | cause | fix | test |
| --- | --- | --- | --- |
| seed 71003596 | A pump's run began in the band of a crest, and counted as exempt after the node downstream had passed its limit. | That run is no longer exempt under the band of the safety limit. | `P4APumpRunAboveACrest` |
| `--orders` seed 70002122 | A branch reported water from outside its subtree as runoff. Its parent deducted relief flow only from its own part of the load, and drew on its overflow share. | The deduction applies to [what enters a branch](relief-flow-hid-a-cloudburst.md) too. | `P4ReliefFlowThatABranchReports` |
| `tide-at-a-full-overflow` | The audit was wrong. Its table of 12 steps tripled the pool's area under the crest, and gave an inflow of 228 L/s where a finer one gives 281. | The table has 96 steps. No tolerance changed. | `TheTableResolvesTheArea` |

**Cost.** A well whose outlet is over its limit fills past its crest. A site below a relief pipe or an overflow starts a reserve later, or never.

A site's own table had 16 equal steps, and overstated that inflow by up to 15%. See [the pool table](pool-table.md).
