# A cluster's trace kept 16 bits of an epoch

**Found by** a review of the trace.

**How it showed.** An unconfirmed boot has an epoch of 1,000,000 or more. The next process read the synced key as an older one, and missed a rollback of the disk,
for which the audit then fails P2. A violation also named the wrong record.

**Fix.** A `kEpoch` row precedes each row whose epoch needs it. Earlier traces read as before.

**Test.** `SiteTraceTest.P2AnEpochKeepsAllItsBits`.

**Cost.** 16 more bytes for each sync in such an epoch.
