# A start just before a power cut was not counted

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

## How it showed

The independent test of safety found it by reading. The PLC and its controller lost power within 10 s of a commanded start. If the PLC retained no
counters, the controller then allowed a seventh start in the hour.

## Cause

`StartStore` replaced the count from the log, but stored a start only at the next decision.

## Fix

A commanded start is written before its command's record is synced. The next decision removes it if the PLC has not counted it.

## Tests

`PowerCutTest.AStartCommandedJustBeforeItCounts`.

## Cost

A start that the power cut itself prevented counts for an hour.
