# A true surge raised a sensor alarm

**Found by.** An earlier run of public models.

**How it showed.** Of 30 public models, each run for 12 h, EPA's `user3` still raised `suspect_sensor`: for 5 s at two sites, where the level rose by 7 m
in two minutes.

**Cause.** Six jumps in a row counted as a fault, in whichever direction.

**Fix.** Jumps alone raise the alarm after 60 s, when they have let the watchdog expire, which is what the alarm reports. The guard acts on none of them, as before.
Exempting jumps that all go one way had left both alarms as they were.

**Tests.** `StationTest.ALongSurgeRaisesNoSensorAlarm` and `AnErraticLevel*`.

**Cost.** An erratic gauge is reported 30 s later.
