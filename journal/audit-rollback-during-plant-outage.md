# The audit said that P2 was broken after a rollback during the plant's outage

**Found by.** A run on seven machines; the independent test of the core under load explained it.

**How it showed.** "... is a gap, but the site's disk was not damaged", although it had been replaced with an old copy.

**Cause.** The only accepted evidence is the I/O module's synced key, which a site cannot store while the plant is down.

**Failed attempt.** The audit also accepted a boot whose last key is before records that the historian holds. But a site that uploads a
record before its sync and then loses power leaves the same evidence, so on real disks the audit no longer caught that loss. The change was undone.

**Fix.** The site's trace, which is not on the modelled disk, records the key of each sync that the disk completed. A boot whose disk holds no
record from that key on records the damage. An upload before its sync leaves no such row. If the trace is rolled back with the disk, no
witness is left, and the audit still says `BROKEN`.

**Tests.** `SiteTraceTest.P2OnlyADiskThatLacksASyncedRecordCountsAsDamaged`, `LogCheckerTest.TheSitesTraceShowsARollbackThatTheIoModuleMissed`.
`LogCheckerTest.CatchesAnUploadBeforeItsSync` fails with the failed attempt.

**Cost.** 16 bytes of trace for each sync.
