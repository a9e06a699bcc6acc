# An override that had timed out replaced a later one

**Found by** a tester (TL3). It waited for minutes in the socket of a paused `watch`, and was then sent as new.

**Cause.** Only a release used the request's `given`, and the page sent none.

**Fix.** The page sends it, and `watch` drops an override that took over 10 s to arrive. Adding that time to the transit at the historian would only have delayed the override: that window moves with the present.

**Not covered.** A script that sends no `given`, and a proxy that passes the request to another `watch` than the one whose clock was read.

**Test.** `DashboardTest.AnOverrideThatHasWaitedInTransitIsNotSent`.
