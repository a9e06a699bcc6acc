# The measured lead of a site's clock was too low by the transit of its statuses

**Found by.** `StatusStampTest.P3AStepOfAClockWhileItsControllerIsDownIsMeasured`, after a change of the upload had shifted the
radio's draws.

**How it showed.** A clock that was 600 s ahead, 3 hops from its gateway, was stored as 570 s ahead. The test's tolerance is 30 s.

**Cause.** The lead of a clock that is ahead was the status's date less its arrival. A status waits up to 10 s at each hop. The
stamp, which counts those waits, served only to rule out a pause of the historian.

**Fix.** Such a lead is taken from the stamp. A stamp has no tag, so it may add at most 120 s.

**Test.** `StatusStampTest.P3ALeadDoesNotDependOnTheTransitOfTheStatuses`.

**A regression, found by a tester (WB2), and open.** After a pause of 400 s, a gateway whose clock is 600 s ahead gets a lead of 630 to 650 s (`gateway_pause_inflates_clock_lead.py`). A delayed poll probably makes its stamp too low.
The fix stays: the old error needed no pause, and was up to 10 s for each hop.
