# A site's latch was listed with wrong end times

**Status.** Replaced. The site now logs each end as an outcome; see [order-outcomes](order-outcomes.md).

**Found by.** The independent test of the order fixes.

**How it showed.** A latch that was cleared at the site was listed as ended when it began. The override that it had ended was listed
as ended at its expiry.

**Cause.** Only a later order dated an end, and neither has one.

**Fix.** The latch's `expires_at_ms` holds the time of the first report that lacks it. An override ends at the first such latch
after its acknowledgement. Latches that were stored earlier keep their start as their end.

**Tests.** `LatchEnd.ALatchIsStoredWithItsEnd` and `OrderDescriptionTest.AnOverrideIsListedAsEndedAtASitesLatch`.
