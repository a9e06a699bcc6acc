# `historian_down` did not name the historian (PG14)

**Found by** a tester in a browser. The alarm's row said "The historian".

**Cause.** The store had only the alarm, which has no site.

**Fix.** The heartbeat has a bit for each silent peer, and the page shows their names. An alarm for each peer was rejected, by reasoning: an occurrence is named by a site's index everywhere.

**Test.** `test_several_historians.py` waits for the name in `/api/state`, which had no such key before. No browser test checks the row.

## The second of three historians failed without a page

**Found by** a tester, who read the code. There was one alarm and one series for all peers, so a second failure changed neither.

**Fix.** `/metrics` has a series for each silent historian, with its name as `site`. A further silent peer also raises the stored alarm anew, which no earlier acknowledgement covers.

**Cost.** Two historians that are cut off from each other give two alerts, in one notification. A shelving still covers all historians.

**Tests.** `ReturnedAlarms.EachSilentHistorianHasItsOwnSeries` and `PeerCopyTest.ASecondSilentPeerRaisesTheAlarmAgain`, both seen to fail without the fix. Three historians were not run with a real Prometheus.
