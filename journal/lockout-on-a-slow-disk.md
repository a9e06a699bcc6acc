# A site with a slow disk could not latch a lockout

## How it showed

Found by reading. Every command expired during the sync of its own record if that took over 10 s, and each repetition logged a new record.

## Fix

A lockout that was not applied is sent once more under its durable record, with the next sample's deadline and before that cycle's sync. It has one outcome record.
Settings are not repeated so, because their records name the sample behind them.

## Tests

`LatchRepair.P1ADiskThatSyncsSlowerThanACommandExpiresDoesNotPreventALockout`.

## Cost

A lockout that fails twice is logged as `not_applied` one attempt later.
