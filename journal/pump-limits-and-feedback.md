# A pump's limits did not hold while its feedback lagged

**Found by** testers (SF3, TC6, TC7). With a soft stop of 20 s, a pump was started 10 s after its stop and stopped 30 s later. With an offset of 0.003 in its feedback, it got 10 starts in 20 minutes.
A takeover restarted a pump 3 s after the PLC's own logic had stopped it.

**Cause.** The guard took a driven pump's state from its target, but the time in that state and the count of starts from the PLC. The reference programs derive both from `position > 0`.

**Fix.** `PumpRunTracker` in the PLC driver dates and counts each switch that it sees, and the sample has the stricter of its figures and the PLC's. So the guard and the law see one history.
At a boot it assumes the latest time that the registers allow. The guard does not keep an undriven pump running whose feedback is moving below full speed. The reference programs count from 5%.

| option | why not |
| --- | --- |
| Change only the reference programs | A PLC in the field keeps its program, and may have no run signal. |
| Use the age of the last change while target and feedback disagree | The feedback is between 0 and 5% for 1 s of a 20 s ramp, where they agree and the PLC has seen no stop. It fixes no count. |
| Count the rest from the end of the ramp | A feedback that sticks would block a start at the flood level, and needs another timeout. |

**Tests.** `tests/plc/pump_limits_test.cpp`, with ramps of 20, 31 and 90 s, a late feedback, an offset and a boot.

**Result.** Rests of 70 to 90 s and runs of at least 130 s in the testers' scripts.

**Cost.** After a boot, a stop or a start may wait up to one minimum run or rest longer.

**What is left.** A boot forgets the controller's count. It matters only with a PLC that misses starts: one that counts from 0, or a ramp longer than the minimum rest.

## A takeover before the feedback has risen (XK7)

A tester's pump showed its speed 8 s after the PLC had started it. A decision for "off" in those seconds stopped it after a run of 0.1 s. The guard allowed 15 s for the feedback, but counted from a start that the PLC itself dates by that feedback.

Only the level shows such a start. An undriven pump that seems at rest at or above its start depth is now commanded off only at the third such decision, 20 s later. An override or a safety start is not delayed.
The first version did not delay the law's start either. `P4TheLocalRuleReleasesTheShare/TwinPumps` then failed: beside a twin that was still undriven, the law took its own run for an inherited one, and exempted it from P4.
A run signal in the control block would be exact, but is a new version of that block. The rule does not cover a pump that rules start, or a PLC whose start depth is below the model's.
`ATakeoverDoesNotStopAPumpWhoseFeedbackHasNotYetRisen` fails without it.

## A pump that has already lowered the level (YO3)

That rule missed a pump that lowers the level below its start depth before the next decision, and a tester stopped one after 6 s.
A takeover now also waits 20 s after a level that moves by over two standard deviations of noise, and was within one such step and four deviations of the start depth.
The tester's four runs then lasted 137 to 138 s. `ATakeoverDoesNotStopAPumpThatHasLowered...` and `ATakeoverKeepsTheMinimumRun...` fail without the fix.

| option, judged by reasoning | why not |
| --- | --- |
| Lower the depth of the first rule by a margin | A slowly rising level uses up the 20 s before the pump starts. |
| Never take over within that margin | An acknowledged override to stop would leave a steady well to the hardware, which may start the pump an hour later. |

**The first version was a regression (BK1).** It added the step to the higher of two readings, which counts a steady rise twice. A tester's override to stop was acknowledged up to 12 cm under the start depth, and the pump then started.
The step is now added to the earlier reading, with more only after a surge. `AnOverrideKeepsAPumpOffWhileTheLevelRises...` fails without that.

**Cost.** A takeover within about four deviations of the start depth can come 20 s later or more. The hardware may start the pump meanwhile, also under an override to stop, and the pump then has its minimum run.

**What no fix can cover.** If the level has moved by less than its noise, the readings are those of a pump at rest until the feedback rises. Only a run signal would tell them apart
(`KnownBugATakeoverStopsAPumpWhoseStartIsWithinTheNoiseOfTheLevel`).
