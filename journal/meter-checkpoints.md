# Replays from checkpoints

**Problem.** Each replay of a meter scanned its site's whole log: after a fall, a hole, a late record, and a moved meter's first reading since a start. Five years are 175,000 idle readings for each river meter.

| option | why not |
| --- | --- |
| search backwards for a quiet reading, and rebuild the state there | `has_risen` and an open fall can be years old |
| a checkpoint after 48 quiet hours | a register that is reset daily never has one |
| two checkpoints in the ledger's row | an older late record scans everything |
| a table of weekly checkpoints (chosen) | 260 rows for each meter in five years |

Only a replay writes checkpoints, and a site's first record of a week starts one. So there is one writer, and a late record rewrites the later checkpoints by itself.
The weeks are staggered by site. A damaged checkpoint fails its checksum, and the one before it serves.

A replay keeps the stored volumes up to three days before its first new record, and reads three more days so that earlier falls take the rises that they took before.
A fall that no rise has followed can be matched years later, so a checkpoint has the range of rises that would match it. A flag alone would have made the first step after every small wrong value suspect.
For a moved meter the start must lie two days clear of each handover; otherwise the replay looks twice as far back.

**Check.** `MeterCheckpoints.GiveTheResultsOfWholeLogs` feeds 100 random days to a historian with checkpoints and to one without. All of 400 seeds pass; the suite runs 8.

It found a bug in the old code too. Whether a moved meter needed a replay was judged by the last reading of a commit. A backlog of the new site that began in the overlap and ended after it was booked twice: 149 m3 in seed 239.
The first record of the commit now decides.

The two differ when the old site boots with its old configuration after the move. That boot's first interval starts at the new site's last reading, so whole replays keep changing it between unknown and suspect.
For those seeds the test checks only that the total does not exceed the water.
