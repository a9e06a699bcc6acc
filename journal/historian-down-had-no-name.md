# `historian_down` did not name the historian (PG14)

**Found by** a tester in a browser. The alarm's row said "The historian".

**Cause.** The store had only the alarm, which has no site.

**Fix.** The heartbeat has a bit for each silent peer, and the page shows their names. An alarm for each peer was rejected, by reasoning: an occurrence is named by a site's index everywhere.

**What remains.** The pager's alert has no name, and a second silent peer does not make the alarm unacknowledged again.

**Test.** `test_several_historians.py` waits for the name in `/api/state`, which had no such key before. No browser test checks the row.
