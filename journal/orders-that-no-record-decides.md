# Bugs of orders that stay open

Each was reproduced by the expected failure in its row. In most, two histories leave the same registers and records, and need opposite results.

| bug | test | the other history, or the obstacle |
| --- | --- | --- |
| A replaced PLC frees a locked-out actuator (OR1). | `ANewPlcRunsALockedOutPumpUntilItsControllerIsBack` | The new program runs before any controller can write. A program that starts latched would stop every pump at each change of a program. |
| An old disk and a new PLC latch a released lockout again (OR6). | `old_disk_and_new_plc_restore_lockout` | A current disk and a new PLC, with a crew at the asset. To wait for the historian leaves that crew unprotected for minutes. |
| No lockout is taken while PostgreSQL's only synchronous standby is down (OR9). | `ALockoutWaitsForADeadStandby` | One thread and one connection commit both orders and records, and P2 forbids acknowledging a record without the standby. Local commits with acknowledgements that wait for the standby's position would fix it, as a new commit path. Not built. |
| A pending order is lost with the store and every gateway's disk (OR10). | `APendingLockoutIsLostWithTheStoreAndEveryGatewaysDisk` | It was never given. |
| A local latch that is set and cleared unseen, and repeats an earlier PLC's count, has no row (OR12). | `AnUnseenLocalLatchThatRepeatsACountHasNoRow` | A boot repeats the outcomes of the last latch; see [local-latches-of-two-plcs](local-latches-of-two-plcs.md). |
| A release at a version 1 PLC clears a latch that a crew set under the lockout (OR13). | `AVersion1ReleaseClearsALatchThatWasSetUnderItsLockout` | Nobody set the latch: it is one bit, and already 1. Deleting that path would leave each upgraded site without lockouts and releases until its PLC is reprogrammed. |
| An override just after a local latch is superseded (OR15). | `AnOverrideJustAfterALocalLatchIsSuperseded` | It was given under the latch, and delayed on the backhaul. |
| A site with a new disk refuses an earlier first override at a PLC that has never had a command. | `AFirstOverrideIsRefusedByANewDiskAtAnUnusedPlc` | The PLC is new too, and the old one has run that override; see [first-override-refused-after-a-pause](first-override-refused-after-a-pause.md). |
| An override of an undriven pump waits while its feedback is invalid. | `AnOverrideOfAnUndrivenPumpWaitsForItsFeedback` | A PLC may time a pump's starts and stops by that feedback. So the pump may have switched a second ago, and P1's minimum run and rest forbid the command. A lockout stops it. |
| A release waits 7 minutes after a restart beside a dead peer and a dead gateway. | `AReleaseWaitsForADeadGatewayBesideADeadPeer` | That gateway is restarting, and has the only copy of a lockout that the release must end. A shorter wait turns this bug into [the other](lockout-returned-after-its-release.md). So does a wait that counts from the stored start of the outage, since the gateway may have returned while the historian was down. |
| A historian that missed an upload does not get it from its peer while it is held behind a hole in its site's log. Until the site has filled the hole, its page lacks that lockout, or shows an executed release as `pending`. | `APeerLacksALockoutThatIsReportedBehindAHoleInItsSitesLog` | Peers compare and copy only the stored part of each log. Held records need their own summary and request in the peers' protocol. Not built. This may explain the latch that a page did not list under overload (OR3); that run needs 32 cores, and was not repeated. |
| One command stores a lockout through each of two `watch` processes, and `release --order` leaves the first, with a warning. A release by name ends both. | `AReleaseByIdLeavesItsAuthorsEarlierLockoutAfterTwoRestarts` | After the restarts nothing proves which was given first. One id for both needs a request that chooses its id, with which an operator could claim a lockout whose owner is `unknown`. A keyed hash would prevent that, but a command that is repeated by hand still gives two ids. Ending both is unsafe, since the other may be the later. Not built. |
