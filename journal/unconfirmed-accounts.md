# A `watch` without a historian trusted its accounts for ever (KL4, CN19)

**Found by** a review, and CN19 by a tester.

**Cause.** A failed exchange of the accounts was only logged.

Two needs conflict: a removed account must lose its access, and a crew must be able to lock out and to see the lockouts in force while the historian is dead.

| option | verdict |
| --- | --- |
| refuse every login after a timeout | a dead historian takes the dashboard with it, just when it must show that failure |
| refuse nothing | the bug |
| limit by the harm that a removed account can do (chosen) | see below |

A release, an override, an alarm action or a new password can endanger or lock out someone else, and needs a historian anyway. These end a minute after the last answer.
The first version let reading go on for 12 hours, the default length of a session, so a removed account watched the live city from a `watch` that was cut off. The store tells the two cases apart.
If its heartbeat moves while three exchanges in turn fail, or a historian says that the keys are old, reading ends too; that `watch` could deliver no order. With a dead historian nothing new can be read, and the 12 hours apply.
An exchange after a failed one waits 7 s, so that a historian on a slow disk is not taken for an unreachable one.
A lockout is never refused: it is the safe direction, and it is logged under its author's name.
The times count from the start of `watch`, so a restart renews them. After an outage of over a minute, a release is refused until the next exchange, a few seconds later.

**CN19.** A token that was added in one copy, while its account was removed and added again in another, logged in as the new account. A removal clears only the fields that it knows.
A field that is older than its account's name is now ignored. A token that the cut-off copy adds after the new account was created still counts as the later change.

**Tests.** `test_a_watch_that_is_cut_off_from_a_running_historian_shows_nothing`, `AccessControlTest.AccountsThatNoHistorianConfirmsGiveOnlyLockoutsAndLaterReadNothing` and `AccountsTest.ANewAccountInheritsNoTokenThatItsPredecessorsRemovalMissed`.

**Left open.** `account remove` with every historian down names them and exits 0, and the removal waits for the next command on `DIR` (R2). A restore after the loss of every other copy revives removed accounts.
