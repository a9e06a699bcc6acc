# Evidence that survives SIGKILL and power loss

## Problem

P4 is checked from each site's offers and holdings, which only its own process knows. That process is killed at arbitrary
instructions, and its leases must still expire in the record. A missing row makes a correct neighbour look wrong.

## Options

| option | verdict |
| --- | --- |
| Send the rows to the plant | Loses them in exactly the partitions that matter. |
| Sync each row before the frame that follows from it | Complete, but puts a sync of the observer on the path of the observed, for about 600,000 rows a storm. |
| Append the whole lease schedule at each renewal | Estimated at over 1 GB a storm. |
| Append changes, and keep the tracer in a mapped page with two copies | Chosen. A process writes rows, switches copies, and only then sends. SIGKILL loses nothing that had an effect. |

A launcher syncs one site's rows every 10 ms in the background. After a power loss it trusts no tracer, and the span from the
last surviving marker until 600 s after the next boot is reported as not checked. With 10 of 50 machines down for 10 minutes,
that was 4,159 checks against 684,932 made.

## What a real power loss showed

Every test with SIGKILL passed, and so did the first real power loss on the plant's machine. The second ended in a crash of
the trace export. `actuations.bin` had 53 rows of zeros in its middle, from the last synced row to the end of that 4 KiB
page, with good rows after them. The file's new length had reached the disk, and the rewritten page had not.

The wrong assumption was that an appended file loses only a suffix. The resumed plant had counted those rows as stored. Now:

- a resumed plant rewrites every row after its checkpoint;
- a site's trace ends at its first zeroed row;
- frames of the time series carry a checksum.

The plant's journal and the sites' logs had checksums from the start and were not affected. The tests now append a page of
zeros before resuming.

With the fix, a storm on 8 machines went through five real power losses on the plant's machine, one on the historian's and two
on others, and passed the audit.

Rows that excuse a `gap` record are kept on the plant's machine, because the machine that lost its disk may lose it again. A
controller reports an empty disk in the request for its epoch.
