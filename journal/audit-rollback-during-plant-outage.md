# The audit said that P2 was broken after a rollback during the plant's outage

**Found by.** A run on seven machines; the independent test of the core under load explained it.

**How it showed.** "... is a gap, but the site's disk was not damaged", although it had been replaced with an old copy.

**Cause.** The only accepted evidence is the I/O module's synced key, which a site cannot store while the plant is down.

**Failed attempt.** The audit also accepted a boot whose last key is before records that the historian holds. But a site that uploads a
record before its sync and then loses power leaves the same evidence, so on real disks the audit no longer caught that loss. The change was undone.

**Fix.** The site's trace, which is not on the modelled disk, records the key of each sync that the disk completed. A boot whose disk holds no
record from that key on records the damage. An upload before its sync leaves no such row.

A copy or a snapshot of the whole directory rolls the trace back too. So the host also records the highest key on the disk at each boot, and a gap is
accepted if that key is under a record that the historian has. An upload before its sync no longer hides behind that: the host compares each upload with the
last sync, and syncs a violation to the trace before anything leaves.

**Second failed attempt**, found by the review of the checks. A directory whose file times showed a copy counted as damage at every site. A `chmod` or a
move to another disk then excused every earlier gap, and a snapshot still failed P2.

**Tests.** `P2OnlyADiskThatLacksASyncedRecordCountsAsDamaged`, `P2ACopyOfTheDirectoryIsNoEvidenceOfDamage`, `P2AnUploadBeforeItsSyncIsRecordedOnce`,
`TheSitesTraceShowsARollbackThatTheIoModuleMissed`, `OnlyALaterBootWithoutAnUploadedRecordShowsARollbackOfTheTrace`.
`LogCheckerTest.CatchesAnUploadBeforeItsSync` fails with the failed attempt.

**Cost.** 16 bytes of trace for each sync, and a read of the whole ring at each reboot.
