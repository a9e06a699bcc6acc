# An override that was listed as `unknown` started later (VO5)

**Found by** a tester of the fix in [peer-override-called-unknown](peer-override-called-unknown.md).

**How it showed.** Two healthy historians, and a PLC outage of 15 minutes. After 10 minutes the second historian's page listed the pending override as `unknown`, while the first still sent it.
It started when the PLC returned (4 of 4 overrides), although the manual says that it can no longer start.

**Cause.** There were two mistakes.

1. A historian takes a peer's override for abandoned once its site has been reachable for 10 minutes without an outcome. That time also ran while the site could not reach its PLC.
2. It then set the state `unknown` at once. It can only stop its own sending, so until the site has refused the override, the peer's next attempt may still win. A path that loses only downlink frames shows the same false answer with a healthy PLC.

**Fix.** The time does not run under `plc_failure`. After it, the historian asks the site to refuse the override, and leaves it `pending` until the site's log has an outcome.
The first change alone passes the tester's script, but leaves the second case. The second alone is truthful, but cancels an override that nobody has withdrawn.

**Tests.** `PeerOverride.ItIsNotWithdrawnWhileItsPlcIsDown` and `PeerOverride.ItIsPendingUntilItsWithdrawalHasReachedItsSite` fail without the fix.

**Cost.** The override of a dead historian stays `pending` for one more round trip, and for the length of a PLC outage.
