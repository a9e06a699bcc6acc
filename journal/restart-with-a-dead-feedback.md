# A restart voided a pump's limits while its feedback was dead (XK1)

**Found by** a tester. With a speed feedback of 0 and a restart after each stop, the pump had rests of 20 s and 8 starts in 21 minutes.

**Cause.** The PLC dates and counts starts by the feedback, and the controller's own count was only in RAM.

**Fix.** A boot takes the PLC's last change as the latest possible stop of a driven pump. It also counts the last hour's commanded starts in the log, and adds those that the PLC lacks until an hour after the last.

**Cost.** After a boot, a start may wait one minimum rest from any earlier command. The recalled starts leave the count together, and so up to an hour late. A lost disk still loses them.

**Test.** `PumpLimitsTest.HoldAcrossRestartsWhileTheFeedbackIsDead`.
The new tests of this bug were seen to fail without the fix.

## The first fix counted old starts (YK1)

A tester's healthy pump was held off until the well was at 3.2 m, above its limit of 3. The boot had moved the log's dates by what it took for a step of the clock, which was a local latch, and had dated records of the future as the present.
Too high a count overflows the well, and too low a count costs a start or two. So a boot now recalls starts only while the pump is still driven and the PLC's last change agrees with the log.
`ABootRecallsNoStartThatIsOverAnHourOld` fails without this.

## That repair forgot the starts after a restart of over a minute (ZR2)

A tester got 8 commanded starts in 1,814 s, because the watchdog had ended the drive. But the watchdog does not alter the PLC's age of the last change.
So an undriven pump's starts are recalled too, if that age dates the last applied command within 20 s of the log. The guard leaves a pump to the hardware if only recalled starts exhaust it, so they cannot hold it off.
The tester's script now has 6 starts, and that of YK1 still exits 0. `ALongRestartRecallsTheStartsOfADeadFeedback` and `RecalledStartsDoNotKeepAPumpFromItsOwnStart` fail without the fix.

A boot still forgets them after a step of its clock, or if the PLC has restarted or been latched meanwhile. Nothing then dates the log (`KnownBugAPowerCutForgetsTheStartsOfADeadFeedback`).
