# An outage at the model's start lowered the shares permanently (CT21)

**Found by** a test of [the trial run](commissioning-by-trial.md), which freezes the rules' clock so that a later outage does not pass for the network's capacity. An outage in force at the start then lasted for the whole trial.

**Fix.** Commissioning lists the events of the first week: thresholds of elapsed time, clock time and date, and the points of scheduled settings. It runs the trial for the four longest states between them too,
and keeps a later state if that treats 5% more and [is not short](scheduled-boost-passes-for-capacity.md). The rules first act for each earlier event, so a setting that nothing takes back stays. The storage trials use the same state.

**Rejected on paper.** Treating `TIME < x` as false turns `IF TIME < 1 THEN open ELSE throttle` into a permanent outage. The state that lasts longest in the run makes the shares depend on the run's duration.

**Cost.** Up to four more trial runs, only for a model with scheduled rules. A state that lasts over a week from the start, such as a season, still counts as usual.

**Test.** `CommissioningTrial.AnOutageAtTheModelsStartLowersNoShare`. Its first case was the expected failure; the other four forms were not run without the fix.
