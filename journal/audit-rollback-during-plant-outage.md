# The audit said that P2 was broken after a rollback during the plant's outage

**Found by.** A run on seven machines; the independent test of the core under load explained it.

**How it showed.** "... is a gap, but the site's disk was not damaged", although it had been replaced with an old copy.

**Cause.** The only accepted evidence is the I/O module's synced key, which a site cannot store while the plant is down.

**Failed attempt.** The audit also accepted a boot whose last key is before records that the historian holds. But a site that uploads a
record before its sync and then loses power leaves the same evidence, so on real disks the audit no longer caught that loss. The change was undone.

**Fix.** The site's trace, which is not on the modelled disk, records the key of each sync that the disk completed. A boot whose disk holds no
record from that key on records the damage. An upload before its sync leaves no such row.

A copy of the whole directory rolls the trace back too. The launcher knows a copy by its files' times, and each site's next boot records that as damage.
A snapshot of the file system keeps those times. Its files are then exactly those of a site that uploaded before its sync and lost power, so
no audit can pass one and fail the other, and this one says `BROKEN`.

**Tests.** `SiteTraceTest.P2OnlyADiskThatLacksASyncedRecordCountsAsDamaged`, `P2ACopyThatIsPutBackCountsAsDamageOnceAndAPowerLossDoesNot`, `LogCheckerTest.TheSitesTraceShowsARollbackThatTheIoModuleMissed`.
`LogCheckerTest.CatchesAnUploadBeforeItsSync` fails with the failed attempt.

**Cost.** 16 bytes of trace for each sync.
