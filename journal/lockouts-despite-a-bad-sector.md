# A bad sector blocked every lockout, or silenced a site

**Found by** two independent tests in the field, which made one sector of a site's log file return EIO from a restart on. With the first sector, no lockout
was latched or restored. With a sector of recent records, the site showed as down and relayed no orders.

**Cause.** A failed read had the effect of a defect, which stops all commands, and a reboot every 2 minutes. The recovery of the ring and the replay of its
orders were repeated without limit, and the uplink waited for both. The upload also stopped at an unreadable record.

**Fix.** A failed read ends control but not lockouts, which need none of that state. The boot lasts until the state is readable.

- The log continues behind unreadable slots at its end, and never overwrites them. If they turn out to hold an earlier lap, a search passes over them.
- A replay treats unreadable records as it does lost ones: a release may be among them.
- The upload passes an unreadable record without an absence, so the historian keeps asking for it and writes no gap over it.
- A receipt replaces unreadable checkpoints.

**Tests.** `FailedReadTest`, `BadSector` and `Log.P2ABootAppendsAfterUnreadableSlots*`.

**Cost.** A boot behind unreadable slots logs `records_lost`, so the historian shows a gap even if they were empty. Nothing can prove that they were.

**Rejected.** Treating an unreadable slot as damaged is simpler, but turns a passing fault into a permanent gap.

**The next independent test** failed the whole first page, as Linux does. An empty spool started in that page, so nothing was uploaded. It now starts behind
it: `RecordsPassAnUnreadableStartOfTheSpool`. That test also found a cost of restoring: if a release is unreadable and the PLC's words are zero, the lockout
is latched again until the historian repeats the release (`AnUnreadableRelease*`). The same bytes are readable without the release, with a crew at the asset, so that stays,
unless a later command shows that the latch had ended: `ALaterCommandShowsThatALockoutHasEnded`.

The first sector and the spool's start remained single points of failure, and an unreadable record held back the view for good, until
[one-bad-page.md](one-bad-page.md).
