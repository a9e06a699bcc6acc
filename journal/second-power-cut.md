# A second power cut ended an override

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

## How it showed

The independent test of the latest fixes cut a site's power twice. After the second cut the override was erased, and still
listed as acknowledged.

## Cause

The site found the restart of the PLC's counter at its first sample, and tested for it again when it wrote the erasure 20 s
later. By then the counter had passed the stored value, so the erasure got an ordinary version, and the historian took the
override for ended.

## Fix

The erasure does not test again: that layout is erased for no other reason. A restart that no sample shows remains a known
issue.

## Tests

`OverrideEnds.OneStaysInterruptedIfItsCounterPassesTheOldValueBeforeTheRepair`.
