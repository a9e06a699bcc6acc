# An old disk image drove with withdrawn limits

**Found by** combining `apply` with a rollback (CT1). N3 drove with a limit of 2.34 m instead of 1.5 m, and a share of 203 L/s instead of 0.

**Cause.** Nothing outside the disk knew the version of the site's file.

**Fix.** The PLC retains it. A controller whose file is older raises `plc_defect`, names both versions in its log, drives nothing and grants nothing. It still takes lockouts. `apply` installs the right file.
A file that `apply` installs replaces the PLC's mark even if that is later, since an interrupted change may be reverted. The mark is written before the reboot, so a change to shadow mode counts too.

| where | why not |
| --- | --- |
| A new register | Every PLC needs a new program, which empties its lockout slots, and a new test. |
| The historian | A site must boot without it, and a stolen controller could keep a correct file out of control. |
| Compare the two boot counts | They agree if only the file is old, and differ after every disk replacement. |
| The register of the test stamp | Chosen. The controller already writes it and the PLC retains it. 12 bits hold the version, 8 the deployment, and 12 remain for the stamp. |

A controller of an earlier release takes a marked stamp for an untested PLC, so an image with an old program does not drive either.

**Tests.** `tests/plc/config_mark_test.cpp`, and `test_a_site_with_an_old_image_does_not_drive_with_a_withdrawn_limit`, which was an expected failure.

**Cost.** A new deployment [needs a new test](stamp-collision.md) at each site whose file has changed. A downgrade needs `--test-plc` at each site whose file has changed. Versions above 4,095 are not told apart. One new deployment in 256 shares its predecessor's byte, and its sites then need a change by `apply`.
A new or reprogrammed PLC has no mark. Nor is one stored if the PLC is silent at the moment of a change to shadow mode.
