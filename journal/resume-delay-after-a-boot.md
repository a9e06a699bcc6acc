# A reboot ended the wait of a suspended override

**Found by** a review of [that wait](override-cycled-a-gate.md). Each boot allowed the gate another cycle, so repeated reboots could exceed its drive's rating.

**Cause.** The guard kept the suspension and the delay only in RAM.

**Fix.** A boot replays the commands of each overridden gate. An `override` command after a `safety` one is a resume. Its age is corrected for a step of the clock.

**Test.** `OverrideResumeTest`.

**Cost.** One more pass over the ring at such a boot. A lost disk still allows one more cycle.

**Regression, repaired.** The next independent test found that the suspension of an expired override passed to the next one, at a gate that is left to the
hardware. Every request without an override now ends it: `TheSuspensionOfAnExpiredOverrideDoesNotPassToTheNext`.

**A step and two boots.** The step was measured at the last command, which the second boot found on the new clock, so the resume before it had a wrong age.
Each report of an override now holds its remaining time, and each boot logs one. That ties every epoch's clock to the PLC's countdown: `TheWaitIsExactAfterAStepOfTheClockAndTwoBoots`.
