# A replaced override was listed as in force

**Found by** the independent test of the record of orders. A short override replaced a long one, and a relay failed before the site's report
had passed. The long one was listed as in force for 80 s, until its site showed as unreachable.

**Cause.** An override that expired while pending counted as possibly delivered for a fixed time, which can end before a silent site is noticed.

**Fix.** It counts so until the site has sent a status from after the expiry. That status has the digest of the orders.

**Test.** `TheOverrideThatItMayHaveReplacedIsInForceOnlyOnceItsSiteReports`.

## After overrides stopped being resent

The opposite error returned. An override that a later one had superseded stayed `unknown`, and the override in force was listed as ending for its whole duration,
although the site reported. The test had been given a release, which hid this. The listing now counts from the time when the sending ended, as it does for an expired override.
