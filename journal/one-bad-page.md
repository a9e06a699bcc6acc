# No single bad page stops a log

**Problem.** Two expected failures showed that one sector was enough to stop a site: the first, which held both copies of each checkpoint and every
verdict, and the spool's start, to which an empty spool always returned. Asking the same of every other page found three more:

| page | what happened |
| --- | --- |
| ahead of the ring's end | Linux reads a page before it writes a part of it, so each commit failed at the same slot until a reboot. |
| under a record that had not left | The historian held every later record, no receipt freed the ring, and a week later commands would stop. |
| the boot count's file | The site never booted. |

The test disk had hidden the first, because its unreadable sectors took writes. `TestDisk::fail_page` fails both.

## Where the second superblock goes

| option | why not |
| --- | --- |
| a new layout with two header pages | Every ring and 16 MiB replica moves at the upgrade, which a full disk cannot do and a power cut can interrupt. |
| behind the ring | It moves when the ring grows, shifts the replica, and each store would need the site's configuration to find it. |
| a file of its own | Every host, and a bare board, needs another device. |
| the spool's slots at 4,096 | Those are the slots that an older spool most often has in use. |
| **the spool's slots at 12,288** | Chosen. Commissioning has always made at least 128 slots, and this is their last sector. Nothing moves, and no space is needed. |

It costs six slots. An upgrade drops the items in them, if a spool holds over 122; their senders repeat every uncommitted item after a reboot anyway.
I first assumed 256 slots as the minimum, which is only the default of the struct, and a file edited by hand may have 32. So the second copy is written
only where a boot has put a valid generation.

"Read the first copy unless it fails" is wrong after a passing fault: the first copy has missed writes and is readable again, so an old verdict returns.
Each copy therefore has a generation. One checksum over the whole sector was rejected, because both copies are written without a sync between them, and one
power cut could then tear all entries.

## The spool

A circular spool alone meets the bad page once a lap, and loses the 43 items in it to a resend each time. So an append reads its slot back, and on a
failure takes the next one. A skipped slot keeps its index and travels as an empty item, so no map of bad slots needs RAM.

The rewind had kept quiet sites' pages out of the simulator's memory. Lindmere, `cells`, 6 h, one thread, alternately on a machine with a load above 100:

| | CPU, s | peak memory, MB |
| --- | --- | --- |
| release 839d36b | 13.6, 12.3 | 133, 133 |
| with this change, and the few others of that day | 13.6, 12.9 | 143, 143 |

## The ring

A commit reads its slots first, and moves behind unreadable ones. Writing to a second position after any failed write was rejected on paper: when the whole disk
fails for a time, a copy of the group stays ahead of the log's end, and a replay from the oldest slot would jump to its keys and skip a lap. Skipped slots can become
readable again with records of the previous lap, so the test for stale slots, which applied only before a boot record, now applies before any record.

An unreadable record is given up after an hour. At once would make a passing fault a permanent gap, since a receipt then frees the slot.

**Tests.** `BadPage` fails each of a disk's 15 pages in service, laps the ring twice, reboots and gives a lockout. `Superblock`, `BadSector`,
`SpoolRecovery.P2ItemsPassOverAnyBadPage*`, `Log.P2ACommitPassesOverBadSlots*` and `BootSequencerTest.P2OneBadPage*` cover the parts.

**In the host.** `FileDisk::read` took a short count for the end of the file and returned zeros, but Linux also gives one before a page that fails. It now reads on.
An unreadable `owner` file ended the process, and now counts as a damaged one.

A lockout whose only record lies in the bad page has [a copy in the superblock](lockouts-in-the-superblock.md).
