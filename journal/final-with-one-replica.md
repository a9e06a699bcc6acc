# A record was final with one replica, on its own site's disk (LS6)

**Found by** a tester. With one of two gateways down, the other's own spill had `is_provisional` = 0, and was lost with the store and that site's disk.

**Cause.** The mark followed the replicas that were assigned, however few were left after a failover.

**Fix.** A record is final only with two replicas, as the manual says. The acknowledgement still goes on with one, so no spool fills.
Requiring only one replica off the site's disk would have passed the tester's case, but seed 71000857 shows that [one is not enough](record-without-a-replica.md).

**Test.** `Replicas.P2ARecordIsProvisionalWhileOneOfTwoGatewaysIsDown` fails without the fix.

**Cost.** While only one of several gateways answers, all new records and the totals that include them are marked provisional.

**Left open.** In a deployment with one gateway, one replica counts, also for that site's own records. Otherwise they would never be final.
Keeping them provisional was tried, and undone: it fails `P2ARecordWithoutAReplicaIsProvisionalUntilItHasOne`, and saves no record. A third copy needs a replica on a site that is no gateway, which is a new feature.
The expected failure is `Replicas.KnownBugAnOnlyGatewaysFinalRecordsAreLostWithTwoDisks`.
