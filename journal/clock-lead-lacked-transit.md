# The measured lead of a site's clock was too low by the transit of its statuses

**Found by.** `StatusStampTest.P3AStepOfAClockWhileItsControllerIsDownIsMeasured`, after a change of the upload had shifted the
radio's draws.

**How it showed.** A clock that was 600 s ahead, 3 hops from its gateway, was stored as 570 s ahead. The test's tolerance is 30 s.

**Cause.** The lead of a clock that is ahead was the status's date less its arrival. A status waits up to 10 s at each hop. The
stamp, which counts those waits, served only to rule out a pause of the historian.

**Fix.** Such a lead is taken from the stamp. A stamp has no tag, so it may add at most 120 s.

**Test.** `StatusStampTest.P3ALeadDoesNotDependOnTheTransitOfTheStatuses`.

## A gateway's pause raised its lead (WB2)

**Found by** a tester. It was a regression of the fix above.

**How it showed.** After a pause of 400 s, a gateway whose clock was 600 s ahead got a lead of 630 to 655 s.

**Cause.** A gateway learns the historian's time from a poll. After a pause it takes it from the last one that waited in its socket, and keeps that until the next poll, up to 2 hours later.
Its stamps are then too early, so each is only an upper bound of a lead. The table took the newest bound.

**Fix.** A boot's lead is the least of those bounds. The historian also sends the time to a gateway that answers again, since a site that boots after the pause has no earlier bound.

**Rejected, by reasoning.** A gateway that keeps its largest offset would miss a step back of the historian's clock, and then make statuses seem newer than they are.

**Cost.** One backhaul message for each return of a gateway.

**Tests.** `P3AStampFromADelayedPollRaisesNoLead` and `AGatewayThatAnswersAgainGetsTheTime`. On the real programs the tester's script stored 655 s before the fix, and 595 s after each of three pauses with it.
Each new test was seen to fail with the fix undone.
