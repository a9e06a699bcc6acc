# A failed meter read as no spill

**Found by.** The independent test of the connectors.

**How it showed.** A register that alternated between all ones and 0 for 15 minutes left no unknown interval. All ones in an `int32` for 12 minutes left one of 5 s. Any
"no value" pattern read as no spill for its first 15 minutes.

**Cause.** A varying value is never confirmed, and only NaN was reported as missing. A pattern below the count ended as an exact return, and was flagged as a stall only after 15 minutes.

**Fix.** Values that are discarded for over 30 s are reported as NaN is. A pattern is a stall at once, and a stalled meter counts as silent. Reporting whenever nothing had been
confirmed for 30 s marked time after the fault, in 753 of 10,000 seeds of `RegisterProperty`.

**Test.** `Metering.AnInvalidValueThatVaries*`, `ASentinelIsUnknownWhileItLasts` and `ASentinelBelowTheCount*`.

**Cost.** One more reading for each such fault.
