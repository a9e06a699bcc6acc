# A meter that gave no number read as no spill

**Found by.** A review of the meter fixes.

**How it showed.** A register that was NaN for 15 minutes, and then showed its old count, left an exact total.

**Cause.** Equal readings on both sides of the gap passed for proof, although a failed meter does not count.

**Fix.** The site logs `meter_fault` with a value once 30 s have passed without a number. The ledger keeps that time in
`unread_ms`, the total is unknown at once, and the next reading is a lower bound.

**Test.** `Metering.ATimeWithoutNumbersIsUnknownAlthoughTheCountIsUnchanged` and `MovedMeter.AMeterWithoutNumbersIsUnknownAtOnceAndAcrossAHistoriansStart`.
