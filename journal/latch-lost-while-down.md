# A replaced PLC stayed free under a lockout

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

## How it showed

The independent test of orders replaced a PLC while its controller was down. The actuator was free until the historian sent the
lockout again, and for good at a site that was cut off. A later test put in a spare that had served up to epoch 7. It ignored all
45 lockouts of the running controller, and the pump ran.

## Cause

A controller knew the lockouts only from the PLC and from its memory. It compared the PLC's keys with its own only at a boot.

## Fix

At a boot, `ModuleHistory` reads the last report from the log, and the site restores all lockouts that have left the module without
a logged release. An old disk cannot revive one over the words that its release left. With a new PLC it can, and the historian then
sends the release again. A key above the log's causes a new boot. An empty module no longer acknowledges a release, which the
repair would have made pending again.

The same reading finds the id that 262807e gave a site's latch, so that latch can be cleared by hand after the upgrade. Once the
ring has lost that report, the id passes for an operator's, and needs `release --owner unknown`.

## Tests

`LostLatch.*` and `PlcIoTest.P1APlcWithAHigherKeyGetsANewBoot`.

## Cost and limits

A site with actuators reads its ring twice more at a boot. Nothing can latch a PLC while its controller is down. A latch that is
cleared and set again meanwhile, at a PLC that does not zero the orders, leaves every register as it was. A pending release must
clear the one case and so clears the other: `KnownOrderIssues.AReleaseSparesALatchThatWasClearedAndSetAgainWhileTheControllerWasDown`.
