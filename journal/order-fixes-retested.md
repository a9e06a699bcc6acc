# What a new test of the order fixes found

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

## How it showed

Independent tests of the fixes first found six faults. The release of an override cleared a latch that was set at the site a moment
before. A shadow site with a suspect sensor made the historian forget its latch. A lockout stayed in force behind a stalled log
until the next periodic status. A late report of a past latch cancelled a later override. The upgrade revived a superseded
override. An override was answered `expired` while its acknowledgement was on the way.

## Cause

Every release was the PLC's command to clear the latch. The historian knew a shadow site only by the mode in its status. A change
of the registers did not cause a digest. A report was taken for the present. An expired override had ceased to be a successor. The
answer did not wait. The second, fourth and fifth came from the fixes themselves.

## Fix

A release at an unlatched module only stores the registers. A shadow site sends a digest that means "not read". A digest follows
each change within 80 s, three times. Only a status from after the override cancels it. The migration cancels superseded
overrides. The answer stays `pending` for 180 s after the expiry.

One find has no fix: a latch that is cleared and set again while the controller is down leaves the PLC's registers exactly as they
were, so a pending release clears it.

A seventh fault was a release that was acknowledged while its override was on its way to a replaced PLC. Every release now waits
for a change of the version. An eighth was an old disk that lacked only a pending release. The historian now suspects one if every
gateway that answers has restarted. It stays open if one was only cut off: treating every restart as a loss of commits
would let one dead gateway hide all lockouts.

## Tests

`OrderRegistersTest.P1TheReleaseOfAnOverrideCannotClearALatch`, `SiteLatch.*`, `OverrideEnds.*` and `KnownOrderIssues.*`.

## Cost

Three more statuses for each change of a site's orders. The log shows the release of an override as a `latch` record with the
reason `override`.
