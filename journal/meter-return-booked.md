# The end of a wrong value was booked, or left it booked

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by.** The independent test of the connectors.

**How it showed.** In dry weather, 65.5 m3 stayed booked after a wrong value that followed 20 s without samples, and after a return from two falls. A wrong value across the
rollover booked a whole range as exact.

**Cause.** A spill's first step after missing samples is no `start`, so it was not retracted. A second fall replaced the first. A small fall across the rollover passed for a large rise.

**Fix.** Any step that opens a spill can be retracted. Falls add up until the meter counts. A rise by seven eighths of the range is a jump.

**Test.** `Metering.AWrongValueAfterMissingSamplesIsRetracted`, `AReturnAfterSeveralFallsIsNotBooked` and `AWrongValueAcrossTheRollover*`.

**Cost.** A true step of seven eighths of the range is unknown.
