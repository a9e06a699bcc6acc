# SIGHUP with an old file lowered the version in the PLC (XK3)

**Found by** a tester. The site drove by the withdrawn limits with no alarm, and no later restart could find it.

**Cause.** Any change of the version counted as one that `apply` had installed, which [replaces the PLC's mark](version-in-the-plc.md).

**Fix.** Only a rollout may lower it. After a reload of an earlier version the site returns its actuators, and boots with `plc_defect`, as after a restart with that file.

**Test.** `test_a_reload_of_an_old_file_lowers_no_retained_version`.
The test was not run without the fix. The tester's script exits 0 with it.
