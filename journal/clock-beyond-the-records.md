# A site whose clock was 72 years ahead lost every status (XK9)

**Found by** a tester. No level was stored, nothing named the clock, and the records had wrapped dates.

**Cause.** Records and statuses hold 34.8 years from the deployment's start. The I/O clock refused only dates before that start.

**Fix.** A date beyond 33.8 years is treated like one before the start. A running program keeps its own time, and a boot counts from the start, which the historian corrects like any slow clock.

**Test.** `SystemClock.ADateThatNoRecordCanHoldCountsAsOneBeforeTheDeploymentsStart`.
The new tests of this bug were seen to fail without the fix.
