# A page that fails only writes stopped a site's log (TC2)

**Found by** a tester. With one page of the ring returning an error for writes, the site logged nothing more, and a lockout was not applied, also after a restart.

**Cause.** A commit passed over slots that it could not read, and otherwise repeated its write at the same position for ever.
[Writing elsewhere after any failure](one-bad-page.md#the-ring) had been rejected, because a disk that fails as a whole for a time would keep a copy of the group ahead of the log's end.

**Fix.** After a failed write, the log rewrites a free slot beyond the page with the bytes that it already has. If that succeeds, the page has failed and not the disk. It then tests each slot in the same way, and writes the group behind the bad ones.
The tests leave nothing behind, so the earlier objection does not apply.
Linux may still return the failed write from memory. A boot that sees the group twice therefore continues behind the second copy, which is the durable one.

**Test.** `Log.P2ARingLapsAnyPageThatFailsOnlyWrites` fails without the fix.

**Cost.** Up to about 160 small writes, once in each lap of the ring.
