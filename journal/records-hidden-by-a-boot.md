# A read error at a boot made intact records a permanent gap (TC11)

**Found by** a tester. A site in shadow mode restarted while the ring's last page was unreadable for 3 minutes. Its last records were still missing 90 minutes later, although they were intact.

**Cause.** The boot continued behind the page, and its boot record named the last readable key. The historian took the rest as absent and never asked, and the site's cursor had passed the slots.

| option | verdict |
| --- | --- |
| wait an hour at the boot, as for a record in the middle | no control and no lockout meanwhile |
| have the historian hold the later records | it cannot know that anything is there, and the new epoch would be an hour late |
| read the slots again every 5 minutes, and send what they hold (chosen) | the historian already takes late copies |

A later boot finds such slots again, in front of a boot record that reports a loss, so the fix stores nothing.

**Test.** `Upload.P2RecordsThatABootCouldNotReadArriveOnceTheyAreReadable` fails without the fix.

**Cost.** 40 bytes of RAM. Each boot in the same lap of the ring sends those records again.

**Left open.** The epoch still ends in a gap, since the site cannot prove that the page held nothing more. Only the last such boot's slots are read.
