# A true surge raised a sensor alarm

**Found by.** An earlier run of public models.

**How it showed.** Of 30 public models, each run for 12 h, EPA's `user3` still raised `suspect_sensor`: for 5 s at two sites, where the level rose by 7 m
in two minutes.

**Cause.** Six jumps in a row counted as a fault, in whichever direction.

**Fix.** Jumps raise the alarm after 30 s, unless every reading stays over 0.5 m beyond the first, on one side. Such a surge has 60 s, when it has let the watchdog expire. The guard acts on no jump, as before.
Exempting only jumps that all go one way had left both alarms as they were. So did, for one, a net change of over half the travel. Giving every run of jumps 60 s reported an erratic gauge late.

**Tests.** `StationTest.ALongSurgeRaisesNoSensorAlarm`, `AnErraticLevel*` and `JumpsInOneDirection*`.

**Cost.** A gauge whose wrong readings stay on one side of the first, also by chance, is reported up to 30 s later.
