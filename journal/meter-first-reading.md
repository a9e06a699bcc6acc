# A wrong offset was booked at a first reading, and across an upgrade

**Status.** Replaced. An id for each meter replaced the fingerprint ([meter-quality](meter-quality.md)), and such a step is now suspect ([meter-interval-classes](meter-interval-classes.md)).

**Found by** the independent test of the operator's tools.

**How it showed.** An `offset` that was 5 too high at commissioning booked 5 m3 as an exact spill. So did one that was edited while a controller of 8a19843 was being upgraded.

**Cause.** The ledger took a first reading for a step from 0. It also took a boot without a fingerprint for equal to any other. After a gap in the log it had no epoch, and took the same boot for another.

**Fix.** A first reading in a boot with a fingerprint books nothing, and is marked unless it is 0. A missing fingerprint differs from a logged one. `MeterFingerprints` keeps each totaliser's epoch itself.

**Test.** `MovedMeter.AnOffsetThatIsTooHigh*`, `ARiseAcrossAnUpgrade*`, `ARiseAcrossAGapWithinABoot*` and `test_an_offset_that_is_too_high_at_commissioning_books_no_water`.

**Cost.** A true spill before the first reading that the historian has, or across that upgrade, is unknown.

**Left at that time,** and since settled by the [suspect class](meter-interval-classes.md). Marking every first reading broke P3 in the rehearsal, where a site joins during its new meter's first spill. So a moving count under an `offset` of 0 is still booked, but marked, with an alarm at the historian. Its flag also covers a count under 64 steps (`AWrongOffsetOfZero*`).
