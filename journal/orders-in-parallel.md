# Orders travel in parallel

**Problem.** The historian sent one order every 5 s, city-wide, and in real time one every 8 s: it required a full 5,000 ms since the last
tick, so a tick that was less late than its predecessor sent nothing. Each order was broadcast 8 times by every site of its gateway's tree.

**Limit.** A relay has RAM for 12 messages. A hop is reliable only if its broadcasts outlast a loss burst: at 30% loss in bursts of 2 s, 8
broadcasts over 17.5 s fail once in 1,500. So a tree takes at most 12 orders in 20 s, whatever its airtime. Lindmere has 15 gateways, and
the last first attempt of its largest tree leaves after about 200 s.

**Options.** `lockout_benchmark` on Lindmere's `heavy`. Each row adds to the one above. Times until latched, in simulated seconds.

| design | all 960: median | worst, by seed | seeds over 300 s | single: p99 | worst |
| --- | ---: | ---: | ---: | ---: | ---: |
| one flood a cycle | 2,425 | 4,845 | 3 of 3 | 75 | 85 |
| 3 a cycle for each gateway, along the route, 8 broadcasts 2.5 s apart | 105 | 235-255 | 0 of 20 | 55 | 135 |
| 12 broadcasts if the queue allows; floods 8, 5 s apart | 105 | 235-325 | 2 of 20 | 55 | 65 |
| a full queue drops by time, not by count; no flood retry while a lockout is unsent | 105 | 235-305 | 1 of 20 | | |
| a routed retry after 45 s, not 90 s (kept) | 105 | 225-245 | 0 of 20 | 55 | 65 |

The second row lost about one single lockout in 700 on its way, which then waited for its retry. The third fixed that, and made bursts worse,
which we had not expected: an acknowledgement takes over 90 s in a burst, so needless floods began, and each held its slot twice as long as a
routed order. The first result of 0 in 20 was partly luck: an order that is lost in the last minute of a burst cannot wait 90 s.

A test with 2.5% loss on the backhaul showed that the first hop had no repeat at all. Each order now crosses it twice.

**Memory.** The relay bits would have cost the largest site 96 bytes that it lacks. The queue now holds encoded frames, which are smaller.

**Not built.** Overhearing the next hop's broadcast as an acknowledgement would halve the time in the queue. But the relay bits are a hash, so
a sibling could acknowledge falsely, and a full route of 10 hops does not fit the frame.

**Copies in a burst.** The gateways log four copies a cycle, and an operator's program gave up after 15 s without one. It now waits while its order is queued.
Of 28 lockouts at once on a cluster in real time, 4 still failed: the historian's cycle and a gateway's have no common phase, so two batches met in one cycle, and the
second waited 90 s for its retry. A gateway now has space for two. All 28 then succeeded, the last after 31 s.
