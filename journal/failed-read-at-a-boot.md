# One failed read at a boot latched a released lockout

**Found by** the independent test of the record of orders, which failed one `pread` with EIO between a lockout's report and its release.
The controller latched the lockout again, which stopped an overridden pump.

**Cause.** `EventLog::read_next` returned nothing both for a failed read and at the end. The pump starts, the sensor verdicts, the calibration,
the checkpoints, the gate wear, the boot count and the move of a replica also took a failed read for "nothing stored". A log that was
recovered only after the first sample restored neither the gate wear nor the end of a site's latch.

**Fix.** Each of these reads has three attempts. If all fail, the controller enters its failed state before it commands or overwrites
anything, and boots again after two minutes. An unreadable boot count delays the boot. An actuator site controls nothing until its log is
recovered. Two failures are tolerated: a spool slot, whose origin keeps the records until a receipt, and a slot in the older half of the ring,
after which a replay starts.

**Tests.** `FailedReadTest` fails 1, 3 and 12 reads from each read of a boot on, under a lockout, a release, lost starts and a frozen level.
`P2AnUnreadableCountDelaysTheBoot` and `AReplayStartsAfterAnUnreadableSlot` cover the count and the ring.

**Cost.** A site whose header sector stays unreadable is left to its PLC, and [serves only lockouts](lockouts-despite-a-bad-sector.md), until its disk is replaced.
