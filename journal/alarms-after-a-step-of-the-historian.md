# An ended alarm returned after the historian's clock was set back (XC6)

**Found by** a tester.

**How it showed.** After a fast clock was corrected, an acknowledged `meter_fault` was active again. A later spill in an outage was never listed.

**Cause.** The ends of cleared alarms stayed in the future. A `meter_fault` is raised until its stored end, and a logged occurrence is dropped if it precedes the last end.

**Fix.** At its start the historian moves each such end by the step, and to no later than the present. A `meter_fault` that began in the past keeps up to its 15 minutes.
Moving the starts too was rejected, by reasoning: an acknowledgement names its occurrence by the start.

**Cost.** Such an alarm is listed with a start after its end.

**Test.** `StatusTableTest.NoAlarmEndsInTheFutureAfterTheHistoriansClockIsSetBack`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.
