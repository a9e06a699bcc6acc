# A torn page made the historian discard its own log

**Found by** the independent test of the operator's tools.

After a power loss during a checkpoint, the historian set its `-wal` aside, and then the store. SQLite would have recovered both.

**Cause.** A destroyed commit marker counted as that of another file. So did a zeroed header.

**Fix.** A file of the current schema that has no marker on any page is torn, and keeps its log. Only a header that names another journal mode counts against it. A header without a valid version counts as current, since both pages can be torn at once.

**Test.** `StaleLog.P2APageThatACheckpointHasTornDoesNotCostTheLog` and `P2ATornFirstPageAndATornMarkerDoNotCostTheLog`.
