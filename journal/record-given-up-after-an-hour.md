# A record that was unreadable for an hour never arrived (LH8)

**Found by** a reading of [one-bad-page](one-bad-page.md), and then shown in the test network. A sector was unreadable for two hours and then recovered, and the gap stayed.

**Cause.** After an hour the site reports the record as absent, so that later ones can enter the views. Nothing read its slot again.

**Fix.** The slots go to the cursor that already serves the records that a boot could not read. It tries every 5 minutes, and the historian replaces the gap with the late copy. That needs no more RAM.

**Test.** `BadSector.ARecordThatHasBecomeAGapArrivesOnceItIsReadable`. The same scenario was seen to fail without the fix.

**Left open.** There is one such cursor, and it is only in RAM. So the gap stays after a reboot (`BadSector.KnownBugARecordThatHasBecomeAGapNeverArrivesAfterAReboot`), or if earlier slots are still unreadable. Storing it would change the format of the site's disk.
