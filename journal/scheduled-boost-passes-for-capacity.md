# Commissioning took a short scheduled boost for the network's capacity (YK2, ZR4)

**Found by** a tester of [CT21's fix](outage-at-the-models-start.md). A rule opens the plant's throttle from 23:00 to 23:10, after the run's end. `mesh` spilled 411 m3, and 96 without that rule.

**Cause.** The trial kept the state of the schedule that treats the most, however short it is.

**Fix.** A later state counts only if it lasts a third of the first week, or of a day if a rule reads the clock time. The end of the first day is now an event too, or a state that lasts until then would seem to last all week.

**Rejected on paper.** That a later state must last as long as the first. An hour's boost after the first hour would pass, and the 11 h after a daily outage of 13 h would not.

**Cost.** A schedule with no state that long, such as an hourly series, is commissioned as of its start, as before CT21's fix. A boost that is in force at the start still counts.

**Test.** `CommissioningTrial.AShortScheduledBoostRaisesNoShare`. Its first and last cases were seen to fail without the fix. The tester's script spills 96 m3 either way.

## A daily boost of 8 hours (ZR4)

**Found by** a tester of that fix. With the throttle open from 15:00 to 23:00, a storm in the morning spilled 411 m3, and 96 before CT21's fix.

**Cause.** A state of a third of the day won over the start's state of two thirds. The inlet then offered more than its outlet passed, the gates oscillated,
and a trace showed them with the hardware for 45 minutes at the crest.

**Wrong guess.** That a capacity that is too low costs nothing, so that the lowest daily state could decide. A first table said so, but its boost from 0:10 had been commissioned as the capacity:
the state after the first day had its clock 10 minutes after the start's. That is a second bug, and is fixed too. The true costs, in m3 of spill against the right capacity, with the throttle at 0.3 or 1:

| rain for 4 h, mm/h | 6 | 10 | 16 | 24 |
| --- | --: | --: | --: | --: |
| commissioned at 1, run at 0.3 | +315 | -137 | -178 | -143 |
| commissioned at 0.3, run at 1 | 0 | 0 | +637 | +5 |
| commissioned at 0, run at 1 | 0 | 0 | +2,123 | +3,021 |

**Fix.** Either error costs about as much, so the greater part of the day decides. A later state replaces the start's only if the states that treat as much last over 12 h together.
They are summed, because an unrelated rule can divide the day. To take the `THEN` branch for the exception was rejected on paper: two models that behave alike would get different shares.

**What has no fix.** A daily boost of 13 h is the same model as a daily outage of 11 h, and a site has one commissioned capacity. It is wrong for the smaller part of each day.

**Tests.** The expected failure is now a case of `AShortScheduledBoostRaisesNoShare`. The boosts from 12:00 and from 0:05 were not run without the fix. The tester's script spills 96 m3 either way.
`AnOutageAtTheModelsStartLowersNoShare` had a daily outage of 13 h, which is a boost of 11 h, and required the boost's shares. It now has one of 11 h 50 min, and one in a day of four states.

## A regression of that fix (BL1)

**Found by** its tester. A daily outage of 1 h at the start passed for the capacity once another rule divided the day into many states: `mesh` spilled 2,127 m3, for 0 before.
Only four states get a trial run, so the rest counted for the outage. The higher flow must now last 8 h, and longer than the start's state and the tried states of a lower flow together.
The tester's script spills 0 again, and ZR4's still 96. The case is in `AnOutageAtTheModelsStartLowersNoShare`, and was not run without the repair.
