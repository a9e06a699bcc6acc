# Behind a dead controller, a movable weir never drained (YK5)

**Status.** Fixed, by taking back a part of [PF4's fix](open-gate-before-a-storm.md). [A later rule](wide-weirs-kept-tanks-full.md) has replaced the one below.

**Found by** a tester of that fix. Two tanks with weirs 2 m wide hold a shower, and the inlet's controller stays down. With 3 L/s of dry-weather inflow, each rose from 0.9 to 3.2 m in six days.

**Cause.** The weir was metered at the worst error of its gauge, and no grant could raise its holding of 53 L/s. A trace showed it metered at 53 L/s with the level still under its crest.
The first interval of the rating's table is linear, and so doubles the flow that 5 cm hide, from 41 to 82 L/s. Noise also raises the crest more often than wear lets it fall.

**Fix.** A weir without downstream state, at a low inflow and with its whole share, is metered as read if the error would take over half of what the share leaves above the dry-weather flow.
Every other weir still counts the error. Depths in m, 48 h after the start:

| width, dry-weather flow | before PF4's fix | with it | now |
| --- | --: | --: | --: |
| 2 m, 3 L/s | 0.36 | 1.41 | 0.36 |
| 1 m, 3 L/s | 0.17 | 1.06 | 0.17 |
| 0.5 m, 20 L/s | 0.20 | 1.08 | 0.20 |
| 0.6 m, 3 L/s, which still counts the error | 0.19 | 0.19 | 0.19 |
| 0.3 m, 30 L/s, likewise; after 24 h | 0.19 | 0.54 | 0.54 |

**Options.** The same rule with downstream state changed none of nine connected towns in that precision, so it is left out. Rejected on paper: a handover, which releases the pool at once in dry weather,
and an exact rating, under which 2 m of width would still leave about 5 L/s of true flow.

**Cost.** Such a weir can again exceed its share if its gauge reads low: `KnownBugP4HoldsAtACutOffWideWeirWhoseGaugeReadsLow`. A tank that fills with sewage at a true gauge is the worse fault.

**Test.** `test_a_weir_drains_behind_a_dead_controller`; its three cases from the table's first rows were seen to fail without the fix. The tester's script passes.
