# A restore latched a released lockout again

**Status.** A flipped bit that leaves a plausible row is now found; see [row-checksums](row-checksums.md).

## How it showed

The independent test of the latest fixes flipped a bit in the row of a release in the only backup. After `restore
--skip-damaged` the historian sent the old lockout.

## Cause

The restore left the row out, and a lockout without a successor is pending. The backup's records held the release, but only new
records are read for orders.

## Fix

After it leaves rows out, the restore passes all stored order records through the code that a refill uses. A flipped bit that
leaves a row plausible is still not found.

## Tests

`DamagedBackup.AReleaseWhoseRowIsLeftOutReturnsFromTheRecords`.
