# One dead gateway need not refuse overrides

**Problem.** After a start the historian refused overrides until it had read every gateway's log, since any might hold the only copy of a pending lockout.

| option | result |
| --- | --- |
| Drop the refusal. | Safe for a crew: `pending` protects nobody, and the lockout ends the override when it returns. But the override is accepted against a pending lockout, which is the bug that the refusal fixed. |
| Trust a store that shows no lost commit. | An old disk looks the same if the other gateways were cut off. `P1ALockoutIsUnverifiedOnAnOldDiskIfTheOtherGatewaysWereCutOff` is that history. |
| Two copies of a pending lockout, and read all gateways but one. | The two sets meet. Chosen for three or more gateways. |
| The same with two gateways. | No lockout could be confirmed while either is down. That moves the cost from overrides to lockouts. |
| A majority of copies. | Lindmere could miss 7 of 15 gateways, but a partition would hold up lockouts. |

**Result.** With three gateways, one dead and an empty disk, an override is taken within 180 s (`AnOverrideDoesNotWaitForOneDeadGateway`). Before, it was refused after 420 s.
A city with two gateways still refuses it, unless it has a [second historian](several-historians.md).
