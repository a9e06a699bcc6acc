# `--test-plc` beside a shadow controller kept the site out of control for an hour (AK2)

**Found by** a tester who followed the manual.

**How it showed.** The technician raised the float in dry weather. The shadow controller logged `high_level` and `suspect_sensor`, and after `apply` an override moved nothing for an hour.

**Cause.** Shadow mode observes the level switches, and the verdict that they contradict the gauge outlasts a boot.

**Fix.** It ignores them while the stamp's register shows [an unfinished test](failed-plc-test-erases-the-version.md).
Ignoring every even value would include the 0 of a PLC that was never tested. Requiring a stopped controller would break the released steps.

**Cost.** After a failed test, a shadow site has no switches until a pass.

**Test.** `ShadowModeIgnoresTheLevelSwitchesDuringATest` fails without the fix, and the tester's script exits 0 with it.
