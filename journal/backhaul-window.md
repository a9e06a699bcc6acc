# One adaptive window for the replicas and the copy between historians

**Problem.** A historian acknowledges nothing until it has read its replicas, and at 10% loss each way a full one took half an hour. An empty historian copied 650 records a second from a peer 300 ms away, so five years would have taken 65 hours.

Neither end was busy. Each transfer had a window and a timer of its own:

| transfer | in flight | sent when | a loss cost |
| --- | --- | --- | --- |
| reading a replica | 64 blocks | at a commit, once a second | its slot for 10 s |
| writing one | 64, sliding | likewise | the whole window for 10 s |
| a peer's records | 16 sites, one request each; 512 for each commit | at an answer | its slot for 5 to 10 s |
| a peer's levels | 1 request; 384 for each commit | at an answer | everything for 1 s, and then 256 requests were sent twice |

## Limits

| resource | count | limit |
| --- | --- | --- |
| a link of 1 Mbit/s that loses 10% each way | a block is 619 bytes with its headers, and holds 41 records | 182 blocks/s read; 164 written, since a lost reply repeats the block |
| the same link | a peer's record takes about 14 bytes | 7,900 records/s |
| the largest window, 1,024, at 300 ms and that loss | 1,024 x 0.81 / 0.3 s | 2,760 answers/s: 11 s for the replica below, 240,000 records/s |
| the gateway's disk | one sync for up to 64 writes | 6,400 blocks/s at 10 ms a sync; 210 at 300 ms |
| the gateway's cycle | it serves requests as they arrive, not every 5 s | none, but 5 s a round trip in the simulator |
| the store | | 1,000,000 records/s on an idle core |

## Design

`RequestWindow` serves all four. No message and no stored block changed, so old and new programs mix.

- A request leaves when an answer makes space. It is repeated once a later one has been answered (as in RFC 8985). Only a loss at the tail waits for a timeout, which follows the measured round trip.
- The path may lose a third of the round trips with no load, so a loss is not congestion. Each round of 32 or more requests scales the window, so that the queue adds 200 ms, or one round trip if that is longer.
  A loss that is clearly above the path's own shrinks it too, which covers short queues and policers. What remains at the smallest window counts as the path's own, so it follows a path that changes.
- A peer's log is cut into stripes of 1,024 keys, whose answers are reordered in memory. A large table is bisected, lowest range first, so that the stored cursor stays near the open requests.
- A full batch commits at once. A commit still takes a bounded amount of work, since an order may wait for it.

| option | verdict |
| --- | --- |
| a larger fixed window and a shorter timeout | not built: 1,024 blocks are 79 s of queue at 64 kbit/s |
| halve the window at a loss, as TCP does | not built: at 19% loss the window stays below 3 |
| twice the delivery rate times the round trip, as BBR does | not built: behind a policer it loses half of all datagrams, the orders' too |
| TCP or QUIC for the bulk | not built: a second transport, on a gateway whose core has no heap |
| several blocks in a message | at most a sixth fewer bytes, for a new protocol |
| the peer names the points at which to split | no empty requests, but a new message, and an upgrade in which peers cannot copy |
| bisect a log as a table is | keys are sparse: about 32 halvings before the first useful one |

### What failed

1. **The lowest loss seen as the path's own.** With a queue of 20 ms, the first window already overflowed it, so that loss became the baseline: 60% of all datagrams overflowed on a read, and 65% on a write. Every sixth round now has half the window. That gave 10% and 33%.
2. **Repeats first.** 40 unreadable blocks in a row filled the window, and the rest of the replica was never read. Each window now has a new request, and one that has been sent 12 times takes turns with the other such ones.
3. **Splitting only the levels, by time.** `unverified_rows` can be as long as the levels and comes before them. With one open request it kept an existing test from copying any level in a minute. The split now works on the first two columns of either key.
4. **The belief that a write window is bounded by the hole that a reader crosses**, which is 64 blocks. Nothing behind a hole has been acknowledged, so a session may end there and overwrite the rest.
   It only must not end further on because its reads happened to run ahead, or a later session would miss what it writes. Blocks that are read ahead wait until they are within 64 of an intact one.
5. **2,048 blocks of each gateway in a commit.** With 14 gateways that is over a million records, which no order should wait for. One step now restores 32,768 in all.

## Results

`benchmarks/backhaul_transfers.py`: real processes in real time, SQLite on a tmpfs, 30 sites with 900 days of history. The kernel had no netem, so the link is a proxy in Python.
Up to five such runs and a compiler shared 4 cores of a 32-core AMD EPYC at a load average of 50 to 85. Times count from the historian's start.
Old and new alternated three times, and each cell has the range. An old run was stopped after 45 to 50 s.

| transfer | round trip, loss each way | before | after |
| --- | --- | ---: | ---: |
| read 29,746 blocks with 1.23 million records | 20 ms, 10% | 650 to 740 records/s; 1,588 s in one whole run | 6.9 to 10.1 s |
| | 300 ms, 10% | 570 to 680 records/s | 22.7 to 23.7 s |
| write the window, 11,511 blocks | 20 ms, 5% | 2,373 s in one whole run | 9.8 and 13.8 s, in two separate runs |
| | 20 ms, 10% | 0 to 2 blocks/s | 11.7 to 13.6 s |
| | 300 ms, 10% | 2 blocks/s | 15.5 to 19.1 s |
| 1.94 million records of a peer, per second | none | 41,000 to 42,000 | 274,000 to 334,000 |
| | 20 ms, none | 20,000 | 182,000 to 212,000 |
| | 300 ms, 10% | 560 to 620 | 56,000 to 73,000 |
| 330,000 levels, per second | none | 17,000 to 19,000 | 68,000 to 86,000 |
| | 20 ms, none | 2,100 to 2,300 | 48,000 to 75,000 |
| | 300 ms, 10% | 130 to 140 | 11,000 to 13,000 |

On slow links with a round trip of 100 ms, one run of up to a minute each. The queue is the wait of any datagram, so of an order or an upload too.

| link | transfer | before, per second | after | limit | queue before: median, p99 | after | overflow before, after |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 Mbit/s, 10% loss | read, records | 687 | 6,393 | 7,500 | 15, 152 ms | 8, 337 ms | |
| | write, blocks | 2 | 147 | 164 | 0, 252 ms | 52, 324 ms | |
| | a peer's records | | 6,284 | 7,900 | | 4, 352 ms | |
| 64 kbit/s, 10% loss | read | 351 | 403 | 480 | 187, 3,730 ms | 27, 2,224 ms | |
| | write | 2 | 8 | 10 | 0, 4,020 ms | 80, 2,297 ms | |
| 1 Mbit/s, a queue of 20 ms | read | 207 | 4,782 | 8,400 | | | 26%, 10% |
| | write | 1 | 118 | 202 | | | 44%, 33% |

Each change's own gain, by leaving it out; two runs each, per second:

| | all | a full batch waits for the commit period | no stripes or ranges |
| --- | ---: | ---: | ---: |
| records, no delay | 233,000 to 255,000 | 38,000 | 128,000 to 142,000 |
| records, 300 ms and 10% | 66,000 to 72,000 | 28,000 to 31,000 | 2,500 |
| levels, no delay | 80,000 to 107,000 | 16,000 | 46,000 to 54,000 |
| levels, 300 ms and 10% | 11,800 to 13,900 | 9,100 to 9,600 | 63 to 69 |

**What stands in the way.** With no delay, the historian that copies was computing for 6.1 of 8.6 s, and its peer for 3.3. One thread decrypts, decodes and stores, at 3 us a record on that loaded core; it was not profiled further.
A read with no delay is bound in the same way: 3.4 and 4.2 s of computing in 4.7 and 4.5 s.
A write with no delay takes 10.8 s with 1.6 s of computing. It waits for the commits, each of which appends a bounded number of blocks.
At 300 ms a read takes twice the limit of the largest window. Its start and the window's growth from 32 are probably most of that, but they were not timed apart.

A damaged key in a peer's answer at first counted as the end of its range, which would have called the copy complete. That range now waits for the peer's next boot (`PeerCopyTest.AnAnswerWhoseKeyIsDamagedEndsNoPass`).

**Cost.** A transfer now fills its link, and adds about 0.3 s to the other datagrams. At 64 kbit/s its first 32 requests add 2 s. Behind a queue of only a few datagrams, a tenth to a third of them overflow while it lasts.
A read asks for up to two windows beyond the replica's end. A copy buffers up to 18 MB.

**Tests.** `RequestWindowTest` and `LossyLinkTest` model 36 links, a short queue, an outage and unreadable blocks. `Replicas.P2AreReadAndWrittenWithinAMinuteOnAFastLossyBackhaul` and `PeerCopyTest.OneLongLogCrossesADistantLossyLinkInSecondsAndInOrder` count simulated seconds.
Three older tests of the replicas need a read that takes minutes. Their fixture now has a backhaul of 64 kbit/s, which was the old window's rate.

The fault search ran 640 new seeds from 630000000, 320 of them with several historians. Two failed, both of `--historians --orders`. Seed 630002003 was a peer's override that is listed as unknown and then starts, and passes since that was fixed.
Seed 630002054 latches a lockout after its release, and does so without this change too.
