# Getting records to the historian

**Status.** Partly replaced. Statuses no longer pass through the spools ([status-traffic](status-traffic.md)), and orders follow their route ([orders-in-parallel](orders-in-parallel.md)).

## Problem

Up to 8 hops on Lindmere, each of 3-5 s and 15-30% loss, with 106 bytes a frame and 32 KiB of RAM a site. Relays must
keep copies until the historian commits, and any relay may reboot, or lose its disk, at any moment.

## Acknowledgements

Decided by argument:

| option | verdict |
| --- | --- |
| End to end, for each origin | Needs a route down to every site and a frame down every hop for every origin. Relays cannot free copies in order. |
| Custody: the sender forgets on receipt | A relay's disk loss then loses records of healthy sites. Each hop must sync before it answers. |
| The relay maps its commits to each child's indices, with two markers a child | A child's lag is between one and two times its parent's, so it can double at each hop. |
| The child keeps the markers | Chosen. An acknowledgement says how long the relay's spool was, and every later header says how far that spool is committed. One field serves all children, and rides on frames that are sent anyway. |

Receipt does not promise durability, since the sender keeps its copy. So a relay syncs once a cycle, not once a record,
which avoids the limit of 35 times real time that a sync for each record and relay was estimated to set.

The historian's messages are flooded. Source routes would cap the depth at about 30 hops, and route tables go stale
exactly when a lockout most needs to arrive. A flood costs four frames a site, and orders are rare. Resend requests are
not rare after the historian loses its disk, so they go eight to a flood and stay in one gateway's tree.

## Back-pressure starved the farthest site

The test of a 4 h outage with 48-slot spools failed: seven sites caught up, and the eighth had delivered 101 of 2,949
records four hours later. Random fault seed 186 failed in the same way. There were three faults:

1. A site counted unacknowledged records as a backlog, and so exported one record an item during an outage. Fixing only
   this did not pass the test.
2. With a full flag, a relay gave a freed slot to whichever item arrived. The sender's oldest item was still missing, so
   its commit could not advance. Headers now carry a credit, and senders offer their oldest items within it.
3. Statuses queued behind uncommitted records and kept the spool full. A spool over half full now drops them, and takes
   only full items from its own site.

The second and third were fixed together. The test is unchanged, and 2,000 seeds pass.

## Frames

These counts are from the first version. [log-speed.md](log-speed.md) has the later ones.

Lindmere, `cells`, 24 h. Each row changes one thing from the first. The record counts differ by up to 4%, because any
change in the frames changes the channel's draws. Delay is from a record's time to the newest record stored before it, and
includes the simulator's 300 s between commits.

| variant | upload frames | acknowledgement-only | uplink cycles run | delay p50, p99, s | peak airtime |
| --- | ---: | ---: | ---: | ---: | ---: |
| shipped | 864,000 | 67,000 | 1.35 M | 230, 530 | 3.3% |
| all sites send at the same second, not in a wave | 1,212,000 | 366,000 | 1.89 M | 285, 655 | 2.3% |
| each retry at its timeout, not with the next batch | 989,000 | 140,000 | 2.20 M | 215, 470 | 2.7% |
| a batch every 120 s | 742,000 | 57,000 | 1.00 M | 265, 760 | 3.6% |

The wave saves 29%, and batched retries 13%; the guess for the latter was 30%. A 120 s batch would save another 14% of
the upload, which is 0.7% of all frames, and double the records that a destroyed disk loses. It stays at 60 s.

38% of item transmissions are repeats, against about 23% lost on the way up: the rest follow lost acknowledgements.
Sending each acknowledgement twice would cost more frames than it saves.

Statuses are half of the item bytes. 115,000 of the 137,000 are the idle report every 30 minutes, which is also what
starts a refill.

In a profile on a loaded machine, the log, the upload and the historian took 10% of a run, and a third of that was
the simulated disk's tree of pages. It is now a flat table; that gain was not timed by itself.

## A planted bug that nothing could catch

A historian that acknowledged before its commit passed 300 fault seeds. The records that it lost were still in the rings,
and the next status had them sent again. The planted bug was removed, and a unit test checks the order directly.
