# A meter that nobody read showed as no spill

**Found by.** The independent test of clients.

**How it showed.** After `apply` unmapped a meter, 60 m3 spilled. For 30 minutes `spills.csv` had no row and `/metrics` a total of 0.
The page also showed 0 m3 for a mapped meter that had never given a reading.

**Cause.** Only the age of its last reading made a meter silent, and the dashboard skipped a meter without a reading.

**Fix.** Each boot logs every river meter that it reads. A meter without a reading two minutes into its site's latest epoch is silent.
This rests on the store alone, so it also covers an edit at the site and an old copy of the deployment's directory. It costs two index
look-ups for each metering site in each snapshot. A mapped meter without any reading is unknown.

**Tests.** In `test_applied_changes.py`: `test_an_unmapped_meter_is_unknown` and `test_a_meter_that_has_never_given_a_reading`.
