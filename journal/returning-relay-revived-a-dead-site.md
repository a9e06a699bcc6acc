# A dead site was `reporting` when its relay returned (XC8)

**Found by** a tester.

**How it showed.** For 40 s SCADA had the site's level from before the outage, with good quality.

**Cause.** A relay's return ends `cut_off` for the sites behind it, and readers took every reachable site's last status as current.

**Fix.** A status row keeps the end of its last outage. A site whose newest status is over two fast periods older is `unknown`.
Keeping `cut_off` until a status arrives was rejected, by reasoning: without its cause it would page by itself.

**Cost.** After an outage a site is stale until its next status.

**Test.** `NodeStateTest.ASiteIsStaleAfterAnOutageUntilItsNextStatus`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.

**Its lockouts.** The reader of orders had its own test of reachability, and showed them as confirmed for 60 s. Both now use `SiteStatus::predates_return`, so they are unconfirmed until the next status.
`ReturningRelay.ALockoutAtADeadSiteStaysUnconfirmedUntilThatSiteReports` was seen to fail without that.
