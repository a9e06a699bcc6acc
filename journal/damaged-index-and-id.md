# One flipped bit in an index or in the deployment's id stopped the historian

**Found by.** The independent test of the operator's tools, which flipped bits in every table and index of a store.

| how it showed | cause | fix |
| --- | --- | --- |
| The historian failed at every opening, so no lockout could be given. No backup could be written or restored | SQLite's quick check does not compare an index with its table, so the file was neither repaired nor set aside | A historian that meets corruption in a file of intact structure rebuilds the indexes, and the small ones at each start. `backup` and `restore` read a copy with new indexes |
| The historian exited 2 with "belongs to another deployment", and `restore` merged nothing from that store | The id had no checksum | It has one. A damaged id counts as none, so the records decide, as for a store of 262807e |
| A flipped bit in `runs` turned acknowledged records into a gap, although the backup had them | The repair saw them intact through the index and fetched nothing. It then rebuilt the index from the damaged table | Where the two differ, the records' checksums decide which is right. That needs no backup |
| A damaged column name stopped every start, and a damaged view gave wrong values | Nothing checked the schema's text | A file that lacks a column is set aside. The views are written at each start |

Our first fix rebuilt the index of a backup's copy without that comparison, and would have written a backup that lacked a run.

**Tests.** `StoreDamage.P2AFlippedBitInARunLosesNoRecord`, `StoreDamage.AFlippedBitInTheSchemaChangesNoAnswerAndStopsNoHistorian`,
`StoreDamage.AFlippedBitInAnIndexStopsNoHistorianBackupOrRestore`, `StoreDamage.ADamagedDeploymentIdStopsNeitherTheHistorianNorAMerge`.

**Cost.** `backup` and `restore` run one more integrity check for each file that they read.
