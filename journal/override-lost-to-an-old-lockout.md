# A restored lockout ended an override for good

**Status.** Replaced by [control-block-version-2](control-block-version-2.md). A released lockout can still latch again after an old disk and a new PLC, and is then shown as `restored`.

**Found by.** The independent test of the record of orders.

**How it showed.** After a lockout, its release and an override, the controller returned with a disk from the time of the lockout, and with a new
PLC. It set the latch again. The historian repeated the release, but never the override.

**Cause.** An override counted as lost only while the newest report showed the empty module. Any order that arrived first hid the loss.

**Fix.** The override's row keeps the loss until a report shows it again. The repair of a latch also restored a site's own latch that had been
cleared, if the PLC kept its words. It now restores only the operators' lockouts.

**Still open.** The released lockout latches until its release arrives again. The site has exactly the disk and the PLC that it would have if
the PLC had been replaced under that lockout, and then a crew depends on the latch: `AnOldDiskAndANewPlcLatchNoReleasedLockout`.

**Tests.** `LostLatch.AnOverrideResumes*` and `LostLatch.ASitesLatchThatWasClearedDoesNotReturnWithAnOperatorsLockout`.
