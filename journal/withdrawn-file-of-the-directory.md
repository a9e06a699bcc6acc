# `apply` could not return a site with a withdrawn file to control (YK3)

**Found by** a tester of [old-disk-without-control-block](old-disk-without-control-block.md), whose fix caused it.

**How it showed.** After the documented recovery from an old copy of the directory, an `apply` beside a stopped historian installed version 2 over version 4. The site restarted, the historian answered with 4, and the site left control.
Each further `apply` printed "No changes" and exited 0.

**Causes.** The directory's version was raised only to that of the historians' files, which a change of one site leaves alone. And a rollout sends nothing to a site that runs the directory's file, although only an installed version replaces a retained one.

**Fix.** `DeploymentEditor` raises the version to that of each file in service. `apply` gives a new version to a site that runs the directory's file and reports it as withdrawn. That also repairs a damaged row of `config_versions`, and the same state in a PLC's mark.
A site that is about to boot again reports that it is starting, so that `apply` does not read the defect of the previous boot (by reading; no test).

| option | why not |
| --- | --- |
| Send the same version again | The site replaces its PLC's mark only when the version changes. |
| A flag in `ProgramStatus` | It changes the management protocol. The tests hold both texts of `plc_defect` that `apply` recognises. |

**Cost.** None in normal use. A site that misses the survey of one second needs another `apply`.

**Tests.** `test_apply_lowers_no_version_after_a_recovery_from_an_old_copy_of_the_directory` and `test_apply_returns_a_site_to_control_whose_withdrawn_file_is_that_of_the_directory`. Both failed without the fix, and the tester's script exits 0 with it.
