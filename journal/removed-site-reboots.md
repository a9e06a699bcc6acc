# A removed site that rebooted logged records that never arrived

**Found by.** The independent test of the operator's tools.

**How it showed.** After a completed removal and a power cut, the site's later records lay under a gap.

**Cause.** Each boot logged its boot record, readings and another `final`, but the neighbours had dropped the site.

**Fix.** A retired site appends nothing after its `final` record, unless its PLC shows that the disk has lost later ones.

**Tests.** `Delivery.P2ARemovedSiteLogsNothingAfterItsFinalRecord`, `test_p2_a_removed_site_that_reboots_logs_nothing_more`.
