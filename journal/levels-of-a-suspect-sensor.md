# A failed sensor's level was stored as 0

**Found by.** A review of the stored levels.

**How it showed.** `levels`, the export and the chart showed an empty pipe while the gauge gave no number.

**Cause.** A status sends such a level as 0, and the history ignored its alarm.

**Fix.** The depth is NULL under `suspect_sensor`. Positions are kept.

**Test.** `StatusTableTest.TheHistoryHasNoDepthOfASuspectSensor` and `Backup.ASuspectSensorsLevelHasNoDepthAndItsPositionIsKept`.
