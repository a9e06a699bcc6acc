# The independent check failed every site that is left to the model

**Found by.** A run of `check_run.py` on a generated city with default settings.

**How it showed.** On 30 sites with seed 9115 and no fault, `recovery.control` failed at all 11 actuator sites.

**Cause.** The rule requires that the hardware does not have a site throughout the last 15 minutes. The storage trial leaves sites to the
hardware on purpose, and the trace did not say which. The check's own tests turn the trial off, so they never met such a site.

**Fix.** `trace/limits.csv` has the column `is_left_to_model`. At those sites the check requires the opposite: the control law never
commands them. So the column cannot excuse a site that was driven and did not recover.

**Tests.** `test_sites_left_to_the_model_keep_every_promise`, and the alteration `P1.left_to_model`.

A second independent test found two more false alarms of the check. The new rule took the guard's hold of a pump after an override for the law, and an
egg-shaped pipe had no width. Both are corrected. It also saw, and did not trace, false alarms of `P3.reading_period` under `plc_outage` and of
`recovery.control` with slow gates. The check refuses a city with outlets.
