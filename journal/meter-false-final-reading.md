# A removed site logged a reading of 0 for a meter that had moved

**Found by.** The independent test of the operator's tools.

**How it showed.** The outfall gained an unknown interval, and its meter became suspect, so a later 7 m3 were unknown too.

**Cause.** A totaliser without a point sampled as 0, and a removed site logs a final reading of every totaliser.

**Fix.** It samples as no reading.

**Test.** `test_a_removed_site_logs_no_reading_of_a_meter_that_it_no_longer_reads`.
