# `watch` refused lockouts while its accounts were unconfirmed (VO1)

**Found by** a tester of [the limit on unconfirmed accounts](unconfirmed-accounts.md), which caused it. After a minute without a historian, a lockout exited 2 with "it can give only lockouts here".

**Cause.** `parse_order_request` authorised the author twice. The first call, shared with alarm actions, did not know the action, and threw before `authorise_order` could exempt the lockout.
The unit test called `authorise_order` from its own handler, and so missed the first call.

**Fix.** An order is authorised once, by `authorise_order`. The length of the author is checked separately. No other option was tried, and the fix costs nothing.

**Tests.** `test_an_unconfirmed_watch_takes_a_lockout_and_passes_on_a_release` runs the command against `watch`. `AccessControlTest.AccountsThatNoHistorianConfirmsGiveOnlyLockoutsAndLaterReadNothing` now goes through `parse_order_request`.
