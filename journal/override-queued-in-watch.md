# An override that had timed out replaced a later one

**Found by** a tester (TL3). It waited for minutes in the socket of a paused `watch`, and was then sent as new.

**Cause.** Only a release used the request's `given`, and the page sent none.

**Fix.** The page sends it, and `watch` drops an override that took over 10 s to arrive. Adding that time to the transit at the historian would only have delayed the override: that window moves with the present.

**Behind a balancing proxy (XC2).** A tester showed that round robin always sends the clock's request and the order to different processes, so the check never applied.
An override with another process's clock now gets status 421, as a release does, and the page repeats it. The test is `AnOverrideWithTheClockOfAnotherWatchIsMisdirected`; the page's repeat has none.
A script that sends no `given` is covered only if [it closes its connection](watch-repeated-an-interrupted-order.md).

**Test.** `DashboardTest.AnOverrideThatHasWaitedInTransitIsNotSent`.
