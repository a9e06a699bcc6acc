# A clock step after a new PLC expired the stored pump starts

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

**Found by** the independent test of the record of orders. It replaced the PLC under a running controller, and then set the site's clock
back by 900 s: 12 starts in 1,520 s, against a limit of 6 an hour.

**Cause.** `StartStore` was written only after a start, so the disk kept the offset of the old PLC's counter. The next boot took the
difference of two unrelated counters for elapsed time.

**Fix.** The store is also written when the counter's offset steps. That costs one sync.

**Test.** `RebootTest.StartsOutlastAClockStepAfterAReplacementOfThePlc`.
