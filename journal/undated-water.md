# An outage counted as discharge

Found by a tester and a review: S3, S5 (also CN20), R3, R4 and PG2.

**How it showed.** 3 m3 in 5 minutes of a PLC's 13-hour outage gave `duration_s` 47110 and a 12/24 count of 2, as "lower bounds". 20 mm at the start
of a 90-minute outage showed as "at least 20 mm" in the last hour, whose true rain was 0.

**Cause.** A counter's step was spread over the whole time since the previous reading, or put at its end.

**Fix.** In a deployment, water of a silence that is longer than a restart is undated. It adds its volume and one sample of duration, and one count only if
the whole silence lies outside the counted blocks. The silence is an unknown interval: before, one of 20 minutes gave 1,200 s with `complete`
true. Two rows with only unknown time between them count as one discharge, since `spill_count` was no lower bound either. The dashboard and
the report share `is_rain_counted_late`.

**R3.** A deployment now counts any flow, as the 12/24 method does. Simulated runs keep the 1 L/s of `summary.json`, with which their
`spills.csv` must agree.

**R4.** The manual put a block in the period in which it starts, and the code in that of its first discharge. The method says neither. By the
manual's rule, a spill on 1 February would change January's complete return, so I corrected the manual, and a test pins the code.

**PG2.** A period whose end no reading has confirmed is `provisional`. Its `complete` came later: [complete-before-its-end](complete-before-its-end.md).

**Cost.** A past return with water in an outage of over 4 minutes now has a shorter duration and `complete` false, and one with a flow under
1 L/s may count more. A restart is still bridged, so a duration can be up to `refresh_s` and 3 minutes too long for each.

**Tests.** `PeriodReport.WaterOfAnOutage...`, `AnyFlowCounts...`, `ABlockCounts...`, `APeriodWhoseEnd...`, `SpillWitnessProperty`, and
`test_rain_that_was_counted_in_a_long_outage_is_not_the_last_hours`.

## An outfall's only spill still filled its outage (AK3)

**Found by** a tester. A spill of 60 s in a controller's outage of 12 minutes had `duration_s` 895 and `complete` true, unless the readings around the period had another spill.

**Cause.** Without a logged stop, the meter's pause is estimated from the greatest common divisor of its steps. That of one step is the step, so the meter seemed to pause for 15 minutes, and a restart to last 18.

**Fix.** Without a stop, a restart's length uses only the refresh time. **Cost.** A coarse meter's outage of over 4 minutes with water is incomplete until the readings have a stop.

**Test.** `SpillWitness.AnOnlySpillInAnOutageOfTheControllerIsUndated`, seen to fail without the fix. The tester's script exits 0.

**The rest (BR3).** With a stop, a coarse meter's pause of up to 15 minutes still counted as a restart: 605 s for a true 120. The length of a restart now never includes that pause.
A report whose readings have no boot takes the default refresh time. The test is `ACoarseMetersSpillInAnOutageOfTheControllerIsUndated`.
