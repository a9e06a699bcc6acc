# A record that was unreadable for an hour never arrived (LH8)

**Found by** a reading of [one-bad-page](one-bad-page.md), and then shown in the test network. A sector was unreadable for two hours and then recovered, and the gap stayed.

**Cause.** After an hour the site reports the record as absent, so that later ones can enter the views. Nothing read its slot again.

**Fix.** The slots go to the cursor that already serves the records that a boot could not read. It tries every 5 minutes, and the historian replaces the gap with the late copy. That needs no more RAM.

**Test.** `BadSector.ARecordThatHasBecomeAGapArrivesOnceItIsReadable`. The same scenario was seen to fail without the fix.

## After a reboot

The cursor was only in RAM, so a reboot kept the gap for good, although a power cycle is a likely way for a card to recover.
The keys before and after the range are now an entry of the superblock, from which each boot restores the cursor. The entry has its own checksum seed, and lies in bytes that no release since 839d36b uses.
So an older disk reads as having none, and nothing needs a migration.

| option | verdict |
| --- | --- |
| hold back the stored checkpoints while a slot is hidden | After one lap, a boot would find its ring full and could log nothing until a receipt came. |
| the historian asks again for its gaps after each boot | A request names only a start, so the site would resend up to a week. |
| an entry of the superblock (chosen) | 20 bytes of disk, and no RAM. |

**Cost.** The entry is never cleared. Each later boot of that site searches its ring twice, and resends those few records until the ring has lapped them.

**Tests.** `GapAcrossBoots.ARecordThatHasBecomeAGapArrivesOnceItIsReadable` was seen to fail without the fix. `BadSector.ABootResendsNothingOnceTheRingHasLappedARecordThatBecameAGap` guards the stale entry.

**A regression,** found by a tester of this fix (BS1): a restored range that stayed unreadable kept the cursor, so a later gap was never sent, although a reboot used to free it.
A new range now replaces a restored one. `BadSector.AGapFromBeforeARebootDoesNotKeepALaterOne` was seen to fail before.

**Left open.** There is one cursor, so of two ranges that are unreadable at once only one is sent. A boot that skips slots at the ring's end takes it too:
`BadSector.KnownBugASecondGapStaysWhileTheFirstIsUnreadable`.
