# A move of the gateway role lost records, and could cut off the city

**Found by.** The independent test of the operator's tools.

**How it showed.** The historian lost its disk just after the move, or just before, and acknowledged records stayed missing. While the new gateway's
controller was not installed, no order or log passed. After a restore, a revoked site's old total showed as complete.

**Cause.** The historian read only the present gateways' replicas. The rollout had no rule for gateways. A retired site counted as caught up at once.

**Fix.** A former gateway still serves reads of its replica, and the historian reads it at each start. A gateway keeps its role until its successors run,
or answer if the order of the shares makes them wait for it. A revoked site is missing until the replicas are read.

**Tests.** `Replicas.P2AFormerGatewaysReplicaRefillsTheStore`, `Replicas.ARevokedSiteIsMissingUntilTheReplicasHaveBeenRead` and
`RolloutOrder.AGatewayWaitsForItsSuccessorWithoutADeadlock`.

**Removing a gateway** was the loss of its disk until its successor's replica was written. Waiting while it is still a gateway does not help, since with three or more
the others take over its sites only once it has left the list. So `apply` makes it a former gateway, which is read and not written, and retires it once the historian
reports every site's replicas complete. That report is the existing readiness `kSettled`, so no message changed.

**A successor that waits for the old gateway.** Letting the old one go once its successor merely answered left the city without a gateway for as long as a third
site was dead. No order of one version can avoid that, so `apply` refuses the plan and names the two steps that do. Staging both versions automatically was rejected:
the gateway flags change the hop counts of every site, so it is a second whole rollout hidden in one command.
