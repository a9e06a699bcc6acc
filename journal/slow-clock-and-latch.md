# A slow site clock kept an outranked override

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

## How it showed

In the independent test of the latest fixes, a site's clock was an hour behind. A pending override outlived a latch at that
site, and then shut the gate.

## Cause

The time of the status that showed the latch, by the site's clock, was compared with the time of the order, by the historian's.

## Fix

At first a status that seemed older than the fast status period counted from its arrival. A status that really was that late then
superseded a later override. Statuses now cancel nothing; see [short-latch-and-override.md](short-latch-and-override.md).

## Tests

`SiteLatch.ALatchSupersedesAPendingOverrideAlthoughItsSitesClockIsBehind`. Its first version failed with and without the fix, in
its set-up: a historian defers overrides just after its boot.
