# An old release cleared a latch that was set at the site

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

## How it showed

The independent test of orders cleared a latch at the site before its release arrived, and set it again 30 minutes later. The
controller cleared it. It also found that an override that a site's latch had superseded was sent once that latch was cleared. The
manual admitted that an actuator stayed free for minutes after its latch was cleared by hand.

## Cause

A change of the latch by hand leaves the order registers and the last key alone, so the new latch had the id and the version of
the old one. The historian derived `superseded` only while the latch held. Only the historian ever set a latch again.

## Fix

`find_repair` has the site store the id of a latch that was set there, change the version when a latch has been cleared, and set
an operator's latch again at once. A release of a lockout is acknowledged only after an order has changed the version. An override
that such a latch has superseded is cancelled in its row and in the gateways' copies.

Setting the latch again from the registers alone, after a boot, was rejected: 12c0ac0 leaves the same words behind a release.

The first fix derived the stored id from the module's last key. `OrderSearch` showed that a replaced PLC repeats it, so that an old
removal matched again. The id now includes the module's counter, and the site reports the latch only once that id is stored.

## Tests

`SiteLatch.*` and `OrderSearch`.

## Cost

While its controller runs, an operator's latch can no longer be cleared by hand at a site that is cut off.
