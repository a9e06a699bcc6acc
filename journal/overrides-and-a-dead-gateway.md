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

## Two gateways and one historian (OR8)

After each restart, one dead gateway still refused every override, however long it had been dead.

A store has every order that its historian took, so only a store that is lost or old needs a gateway's log. The table `dead_gateways` lists the gateways that are unreachable while the store has all orders.
After a start they block no override, once another gateway has been read. A row goes when its gateway returns, when any site shows that the store has lost a commit, and in a `restore`.

| option | verdict |
| --- | --- |
| Use the stored status of the gateway | A new store soon has it as down too, and would be trusted after its next restart. |
| Log in the live gateway that the dead one no longer counts | If the dead one returns while the live one is down, no lockout can be confirmed. |
| Tie the rows to the store's `restore_id` | Failed at the second restart, since a boot can change that id. |

**Cost.** One history is now judged wrongly. The store is copied while the gateway is dead. The gateway returns, is the only one to log a lockout, and dies again. The disk is rolled back to that copy, not by `restore`, and no site that reports has had a record stored since.
The override is then taken beside a pending lockout, which protects nobody and ends the override when it returns. No scheme in which either gateway can confirm a lockout tells this from a plain restart.

**What is left.** A gateway that dies within about three minutes before the restart, or during it, still blocks overrides until it is repaired or revoked. That is the [history](final-states-from-the-site.md#a-dead-gateway-of-two-open) in which the refusal is needed.

**Tests.** `CatchingUpWithTwoGateways.AGatewayThatDiedLongBeforeARestartBlocksNoOverride`, formerly an expected failure, and `.P1AnOldDiskOnWhichAGatewayIsDeadRefusesOverridesAlsoAfterARestart`. `.AGatewayThatDiesDuringARestartBlocksOverrides` is the expected failure for the rest.
