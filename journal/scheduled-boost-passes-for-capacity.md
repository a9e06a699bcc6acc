# Commissioning took a short scheduled boost for the network's capacity (YK2)

**Found by** a tester of [CT21's fix](outage-at-the-models-start.md). A rule opens the plant's throttle from 23:00 to 23:10, after the run's end. `mesh` spilled 411 m3, and 96 without that rule.

**Cause.** The trial kept the state of the schedule that treats the most, however short it is.

**Fix.** A later state counts only if it lasts a third of the first week, or of a day if a rule reads the clock time. The end of the first day is now an event too, or a state that lasts until then would seem to last all week.

**Rejected on paper.** That a later state must last as long as the first. An hour's boost after the first hour would pass, and the 11 h after a daily outage of 13 h would not.

**Cost.** A schedule with no state that long, such as an hourly series, is commissioned as of its start, as before CT21's fix. A boost of 8 h still counts in a model that reads the clock time, and so does one that is in force at the start.

**Test.** `CommissioningTrial.AShortScheduledBoostRaisesNoShare`. Its first and last cases were seen to fail without the fix. The tester's script spills 96 m3 either way.
