# Wrong answers just after the historian lost its disk

**Status.** Partly replaced. The quorum that it rejects was built for three or more gateways; see [overrides-and-a-dead-gateway](overrides-and-a-dead-gateway.md).

**Found by.** `fault_search --orders`, seeds 61005702 and 61006397.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An override was taken and sent despite a pending lockout. | It waited only 120 s for the gateways, even while their logs, with the lockout's copy, were arriving. | That timeout covers only gateways that have not answered, and only once another's log is complete. | `CatchingUp.P1AnOverrideWaitsForAGatewayThatStillUploadsAPendingLockout` |
| An acknowledged lockout was `pending` again. | It was one of two by one author in a full module, and gave its word to a new lockout although a release was about to free one. | No eviction while a pending order frees a word. | `Crews.NoLockoutYieldsItsWordWhileAReleaseWillFreeOne` |

**Cost.** After a start, an override waits for the gateways' logs, as a release does. A lockout at a full module can take one more round trip.

**A dead gateway.** If every gateway with the copy is down, the historian receives exactly what it would without the lockout. So after a start it
refuses overrides, naming the gateway, until it has read every gateway's log or the gateway is revoked:
`P1ALockoutThatOnlyADeadGatewayHoldsRefusesAnOverride`. That replaced the timeout of 120 s, and costs availability.

**Not built.** Quorums would tolerate dead gateways: confirm `pending` on W copies, and read all but W - 1 gateways. But a lockout would then
exit 1 whenever fewer than W gateways run, and with two gateways there is no gain. Lockouts matter more than overrides.
