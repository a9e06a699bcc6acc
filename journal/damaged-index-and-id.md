# One flipped bit in an index or in the deployment's id stopped the historian

**Found by.** The independent test of the operator's tools, which flipped bits in every table and index of a store.

| how it showed | cause | fix |
| --- | --- | --- |
| The historian failed at every opening, so no lockout could be given. No backup could be written or restored | SQLite's quick check does not compare an index with its table, so the file was neither repaired nor set aside | A historian that meets corruption in a file of intact structure rebuilds the indexes, and the small ones at each start. `backup` and `restore` read a copy with new indexes |
| The historian exited 2 with "belongs to another deployment", and `restore` merged nothing from that store | The id had no checksum | It has one. A damaged id counts as none, so the records decide, as for a store of 262807e |

**Tests.** `StoreDamage.AFlippedBitInAnIndexStopsNoHistorianBackupOrRestore`, `StoreDamage.ADamagedDeploymentIdStopsNeitherTheHistorianNorAMerge`.

**Cost.** `backup` and `restore` run one more integrity check for each file that they read.
