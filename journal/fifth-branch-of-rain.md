# The fifth branch of a site ignored its own gauge (CL4)

**Found by** a tester. Five tanks, each with a gauge, drain to one inlet. The last held its permit through 30 minutes of up to 60 mm/h at its own gauge, and flooded 70 m3.

**Cause.** A site kept one rain map for each of at most four branches, to save memory. Commissioning dropped every gauge behind a fifth branch, and covered its sites with distant gauges.

**Fix.** The limit is gone. A site with more than four reporting branches uses the same four maps for four periods of 15 s, and merges all branches into them.
A rise passes at once. A merged map is as old as the start of its period, so none is used after 58 s.

| option | why not |
| --- | --- |
| a map for each of 32 branches | 672 bytes more, and the largest controller already fills its 32 kB. |
| the fifth branch reads its gauges, but does not report them | The rest of its district would still not hear of a cloudburst there. |
| the fifth branch stores nothing | It loses the saving, and has the same gap. |

**Cost.** At such a site a level takes up to a minute longer to fall, so a revocation lasts that much longer.

**Tests.** `test_the_last_of_many_branches_hands_over_at_its_own_gauge` fails without the fix. `RainExchange.EachOfManyBranchesIsHeardAtOnceAndForgottenInAMinute` checks the merged maps.
