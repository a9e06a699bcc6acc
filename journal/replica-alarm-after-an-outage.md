# A healed backhaul paged `replica_failed` at every gateway (XC7)

**Found by** a tester.

**How it showed.** After an outage of over 10 minutes, the alarm became active for 2 to 4 minutes as `down` cleared.

**Cause.** The historian raises it during the outage, and clears it at its next round of the replicas, every 5 minutes. The dashboard hid it only while the gateway was unreachable.

**Fix.** The outage explains it for 7 minutes after the gateway's return: a request's timeout, a round and the store's check. One that cleared in that time is not listed as returned either.
Clearing it in the historian at the return was rejected, by reasoning: the same list sends the gateways' notices of a failed backhaul.

**Cost.** A replica that really has failed pages 7 minutes after such a return.

**Test.** `AlarmsTest.AReplicaThatFailedInItsGatewaysOutageIsNoAlarmUnlessItStaysFailed`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.
