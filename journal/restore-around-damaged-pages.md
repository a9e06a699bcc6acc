# One bad page made `restore` drop the whole store

**Found by** the independent test of the operator's tools.

One zeroed sector in any checksummed table made `restore` merge nothing of the replaced store. It exited 0 with a warning, and the levels since the backup were lost for good.

**Cause.** The search for damaged rows ran before the store was accepted as a source, so its failure dropped the source. That came with the checksums. The wider mistake is older: every scan ended at its first bad page.

**Fix.** `copy_readable_rows` copies a malformed store into a sound temporary one. It probes past each unreadable page by key, and takes lost rows of `runs` from their index. SQLite's own recovery is not in Debian's library. Damage to the schema's page still costs the whole file.

**Test.** `Salvage.ARestoreKeepsTheRowsOfEveryIntactPage` damages each leaf in turn. 23 of them failed before.
