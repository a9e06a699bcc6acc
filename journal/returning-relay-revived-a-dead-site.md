# A dead site was `reporting` when its relay returned (XC8)

**Found by** a tester.

**How it showed.** For 40 s SCADA had the site's level from before the outage, with good quality.

**Cause.** A relay's return ends `cut_off` for the sites behind it, and readers took every reachable site's last status as current.

**Fix.** A status row keeps the end of its last outage. A site whose newest status is over two fast periods older is `unknown`.
Keeping `cut_off` until a status arrives was rejected, by reasoning: without its cause it would page by itself.

**Cost.** After an outage a site is stale until its next status. Its lockouts are still shown as confirmed in that time.

**Test.** `NodeStateTest.ASiteIsStaleAfterAnOutageUntilItsNextStatus`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.
