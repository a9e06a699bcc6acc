# A gateway kept its first spool, however its branch grew

**Found by.** A lead of the independent test of the operator's tools.

**How it showed.** A pilot that grew into a city had a spool for a few sites. A full spool leaves records on their own site's disk alone.

**Cause.** The ring starts behind the spool, and the log file does not store the spool's size, so `apply` could not change it.

**Fix.** `added_spool_capacity` gives the site more slots in a second file. The ring and the replica stay where they are, so an old
configuration still finds them; moving them was rejected for that reason. The items from before a wrap move to the new end.
A spool grows only once it is short by a quarter, because one added sensor would otherwise reboot every gate on its route.

**Tests.** `ConfigurationTest.P2ASpoolGrowsWithItsBranchAndKeepsTheLayoutOfTheLogFile`, `StateDirectory.P2AWrappedSpoolGrowsWithItsItemsAndLeavesTheRingInPlace`
and `test_p2_a_gateways_spool_grows_and_its_log_stays_whole`.

**Cost.** A reboot of the site, and a second sync in a cycle that writes an added slot.
