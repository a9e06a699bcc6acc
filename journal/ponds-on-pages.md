# "No street flooded" while 30 nodes ponded

**Found by** a tester of the pages (PG1, PG7).

**How it showed.** With `ALLOW_PONDING`, the report said "No street flooded" above "adds 151 m3 of flooding". The study's tile had 0 m3, and its storms 562.

**Cause.** The verdict counts a pond's peak in each storm. The pages printed the ledger's `flood_ml`, which has only the water that leaves the sewer.

**Fix.** The report, the study, the replay and every table by node add the verdict's peaks. The comparison and `run` name the ponds apart, because their totals are balances, to which a pond returns.
The JSON keeps `flood_ml` and gains `ponded_ml` or `ponded_m3`. The map, the hydrograph and `nodes.csv` still show only the flow that leaves.

PG7 was two volumes for one node. The list of harms sums only the storms in which the node is worse, and now says so.

**Test.** `tests/analysis/test_ponds.py`, which does not cover the replay.
