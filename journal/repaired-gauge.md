# A repaired gauge stays suspect

## How it showed

In the independent test of the latest fixes, a gauge with a dry level of 0.3 m, where the model has 0.08 m, drifted to zero and
was repaired. Its site stayed out of control.

## Cause

The verdict clears only near the model's dry level. A reboot used to clear it too, which let a drifted gauge drive a pump, so
the verdict is now stored.

## Fix

A drifted gauge shows its fault in every dry day, so either verdict also ends after a day without it. For a gauge that read low, the neighbours must be dry then, or the
level must have stayed within 0.5 m of the model's, since a long storm hides the fault too. Storing the measured dry level lost: a slow drift erodes it, a
new gauge has another zero, and the verdicts on existing disks have none.

A gauge that suppresses low readings in an empty pipe got the same verdict. Where the model's pipe runs empty, the verdict now needs a reading within half a standard deviation
of zero, which a clipped gauge gives and such a gauge does not. While it reads a constant zero it is still suspect: a dead gauge gives the same readings, and the guard must not trust that.

## Tests

`DriftMonitorP1.ARepairedGauge*`, `AGaugeThat*` and `EmptyPipeP1`. `KnownBugTest.AConstantZeroIsSuspect*` is an expected failure.

## Cost

Such a site resumes control a day after the repair, or after its last reboot.
