# The ring, and how a loss becomes a gap

## Problem

After a power loss the last write may be torn anywhere. After a flipped bit or a bad page, records are missing from the
middle. Both look like a hole followed by valid records, but they need opposite handling. A record after a torn hole was
never reported durable and must go, or the historian would show a gap on an undamaged disk. A record after damage may
have been a command that was applied, and must stay.

## Options

These were decided by argument, and checked by 6,000 seeded rounds on a disk that tears any range of each write.

| option | verdict |
| --- | --- |
| Stop at the first bad slot | Loses everything after one bad page. |
| Keep every valid slot | Turns a torn write into a gap. |
| A synced head pointer | A second write and sync before each command. |
| A flag on the first record of each write | Chosen. A flagged record proves that all before it were synced, so a hole before one is damage. It costs one bit. |

Two rules make the flag sound. Recovery syncs before it writes, because a killed process leaves readable, unsynced
records. A write never wraps, so that slot 0 always starts a group.

Slots are a fixed 32 bytes. Variable records would be about a third of that, but recovery would have to find record
boundaries after damage, and the radio has its own compact encoding anyway. At this length CRC-32C can correct one flipped
bit by trying all 256, so that fault costs no record.

## Who writes a gap

The first plan was a gap record written by the site. But the site does not know what left it, and a rolled-back disk
does not know that it is one. So the site states only facts: each boot record names the last key on the disk and whether
the I/O module holds a later one, and an absence item names a range that the disk lacks. The historian derives the gaps from
the keys that it holds. A late copy then needs no special case: the site's gaps are deleted and derived again.

At first the I/O module held only each actuator's last command, so a rollback of records that never left and moved nothing
was invisible. It now also keeps the last synced key; see [review.md](review.md).

## Size

The worst case, a move every 10 s for a week, is 3.9 MB an actuator, or 3 GB for Lindmere's 780. The busiest site logged
1,853 records in a storm day with the first control law, and 786 with a later one. The rings were first sized for 1,440 a day for
seven days, 547 MB in all, so a gate that moved every 10 s would have stopped after 18 h.

They now hold the worst case, which costs the simulator nothing, since its disks are sparse. Real processes preallocate,
and 3.5 GB of zeros for every run of a few hours is a real cost. No run can be cut off for longer than it lasts, so the
worst case is taken over the shorter of a week and the scenario. A sparse file was rejected: a disk that fills later
would then stop the controller.

A wrong guess: the first sizing forgot that spill readings leave an eighth of the ring to commands. A test that really
logs for a week found 445 of 10,081 readings skipped. The reserve is now added on top.

A refill first seemed to need the acknowledged cursor moved back. In a ring that has wrapped, that makes the ring full
and stops control because the historian lost its disk. So only the upload's cursor moves back, and the writer may pass it.
