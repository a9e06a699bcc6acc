# An upgrade forgot that a meter had failed

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by.** The independent test of the operator's tools.

**How it showed.** A second reset, while the controller was down, booked 5 of 25 m3 as exact.

**Cause.** The new column `is_suspect` was NULL after the migration, and read as false.

**Fix.** A NULL now reads as whether the meter has had an unknown volume.

**Test.** `MovedMeter.AFailureUnderStoreVersion4StillMakesTheMeterSuspect`.
