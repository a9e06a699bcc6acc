# A healed backhaul paged `replica_failed` at every gateway (XC7)

**Found by** a tester.

**How it showed.** After an outage of over 10 minutes, the alarm became active for 2 to 4 minutes as `down` cleared.

**Cause.** The historian raises it during the outage, and clears it at its next round of the replicas, every 5 minutes. The dashboard hid it only while the gateway was unreachable.

**Fix.** The outage explains it for 7 minutes after the gateway's return: a request's timeout, a round and the store's check. One that cleared in that time is not listed as returned either.
Clearing it in the historian at the return was rejected, by reasoning: the same list sends the gateways' notices of a failed backhaul.

**Cost.** A replica that really has failed pages 7 minutes after such a return.

**Test.** `AlarmsTest.AReplicaThatFailedInItsGatewaysOutageIsNoAlarmUnlessItStaysFailed`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.

## A later outage erased a returned alarm (YR5)

**Found by** a tester, as a regression of this fix. An unacknowledged `replica_failed` left the list when its gateway returned from an outage 500 s later.

**Cause.** Any return after the alarm's end explained it. **Fix.** The outage must have begun before that end.

**Cost.** Only the last outage is stored, so an alarm that an earlier one explained is listed as returned after the next. It does not page.

**Test.** `ReturnedAlarms.ALaterOutageOfItsGatewayKeepsAReturnedReplicaAlarm`, seen to fail without the fix. The tester's script exits 0.

## A dead backhaul at rest (YR6)

**Found by** a tester. At rest, a backhaul that is down for 700 s pages `replica_failed` and not `down`: the replica's timeout is 4 minutes, and a gateway at rest is missed after up to 19.
Hiding the alarm was rejected, by reasoning: it is then the only page.

**Fix.** The historian starts to poll a gateway once its replica has been silent for a minute, unless a report or a poll is due within 80 s anyway. The series ends in `down` before the replica's 4 minutes are over.

**Cost.** One poll for each silence of a replica. A gateway that dies at rest now shows as `down` in about 8 minutes at most, since a round asks its replica every 5.

**Test.** `StatusOutage.ADeadBackhaulAtRestIsNoReplicaFailure`, seen to fail without the fix.
