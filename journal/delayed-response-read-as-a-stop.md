# A delayed Modbus response read as a stop of the PLC

**Found by** the rehearsal's check of P3, which failed once at a load of about 120: three sites logged an unknown interval with no fault.

**Wrong guess.** We blamed the test. A late plant was thought to hold its counts above the crest, and the rule was removed. But a late plant answers nothing until it has caught up, and its clock runs on.

**How it showed.** We stopped the plant for 0.1 to 0.5 s about once a second, at speed 200. The inlet logged 27 `at_crest` intervals during the storm, most of them in dry weather. Stopping the controllers instead gave none.

**Cause.** A sample is dated by the start of its requests. When the first response came 60 s late, `StopDetector` paired that date with the PLC's clock of 60 s later. At the next sample 65 s had passed, and the PLC's clock showed 5.

**Fix.** A clock that arrives over 15 s after its sample's date is not used. The next sample is compared with the one before, which also shows a true stop during the delay.
Dating the clock by its arrival would only move the error, to a controller that is paused after the PLC has answered.

**Result.** No unknown interval during the storm in two such runs, one of which stopped the plant and the controllers together. The rehearsal's rule is restored.

**Tests.** `RiverMeterTest.ADelayBeforeOrAfterThePlcReadsItsClockIsNoStop`, which fails without the fix, and `.ARestartOfThePlcDuringADelayedRequestIsAStop`.
