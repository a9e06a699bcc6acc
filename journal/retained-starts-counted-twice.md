# A PLC's retained starts counted twice after its restart

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

## How it showed

In the independent test of the connectors, one of four starts left the hour during a power cut. The controller counted 6 in place of 3, and kept the pump off above `max_depth_m`.

## Cause

`PumpHistory` took any fall of the count across a restart for a loss. Any restart also suspended, for an hour, the rule that the PLC's count bounds the copy.

## Fix

A count is lost only if a start since the restart explains all of it, or it fell by more than can have expired. Only a loss suspends the bound. The starts that a boot finds
are dated to the pump's last start or stop, and no longer to the boot.

## Tests

`PumpHistoryTest.ARetainedCountThatFalls*` and `OwnLogicTest.RetainedStartsCountOnce*`.

## Cost

A lost count [passed for a retained one](new-starts-hid-lost-ones.md) if the PLC started a pump almost as often again before the controller next read it.
