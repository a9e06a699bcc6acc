# A dead gateway returned a lockout after its release (OR11)

**Found by** a review of [order-outcomes](order-outcomes.md). Only one gateway had the copy of a pending lockout. That gateway died and the store was lost. The crew released by name, which found nothing to end. The lockout latched when the gateway returned.

**Cause.** A release by name chooses its targets once, from the orders that the store has.

**Fix.** Without peers, every order that a boot restores was given before that boot. So the historian remembers each release by name that was given since, while it lacks a gateway's log. A restored lockout of that owner gets a link to it, which is copied to the gateways.

The first version did so for every restored lockout. `P1AReleaseByNameEndsNoLaterLockoutOfAnotherHistorian` then lost a later lockout from a historian that this one did not know as its peer.
The link now also needs an unread gateway at the time of the release, and a date before the boot. A wrong clock can therefore only leave the lockout in force.

**Tests.** `MissingCopy.AReleaseByNameEndsALockoutThatIsRestoredAfterIt` and `.P1AReleaseByNameSparesTheRestoredLockoutOfAnotherAuthor`.

**What is left.** After another restart, or with peers, only dates could order the two, so the lockout latches and needs another release. `MissingCopy.ALockoutThatIsRestoredAfterItsReleaseAndARestartLatches` is the expected failure.
