# Sending a backlog, and letting orders pass it

## Problem

After an outage the city sent 10 to 40 records a second to a store that takes a million, and orders waited behind them
([outage-blocked-lockouts](outage-blocked-lockouts.md), [lost-store-blocked-orders](lost-store-blocked-orders.md)).

## The limits

- **One link.** A frame holds one item of about 11 commands. A backlog may have 4% of the channel, or 10 frames a second. At 22%
  loss that is 86 records a second. The network of the unit tests carries 4 frames a second, or 34 records.
- **One site.** It keeps each item until the commit, and has at most half a spool of its own. So it sends 80 to 128 items for each
  round trip through the historian, which takes at least 55 s from 5 hops away: 16 to 25 records a second.
- **Lindmere after 6 hours of `heavy`.** Half of the 84,000 records are stored within a minute, from the spools nearest to the
  gateways. The rest wait for a commit. A gateway's poll takes 10 s on average, and the simulator's store and replicas 20 s. The commit
  goes down 8 hops and the items come up, at 5.4 s a hop with losses. A gateway's 340 further items take 44 s on one link. The sum is
  about 160 s, and most of it is delay and not volume.
- **A lockout** from 8 hops away takes 64 s on the radio without loss, 12 s at its site, and 10 s for the simulator's commit.

## Where the time went

The guess was the links' rates and the windows. A trace of each site's spool in a chain showed otherwise: the links were idle.

1. A congested site waited for a commit, but its relays were not congested. They passed the commit on with their batch, against the
   wave, at 50 s a hop.
2. The last few items of a backlog were retried with the next batch, at 60 s for each loss.
3. On a link that was busy, every second frame held only an acknowledgement, because a full item does not fit beside one. And
   items were repeated after 5 to 10 s, where a round trip takes 6 to 10.
4. A gateway sent one window in each cycle, and a lost datagram stopped it for 10 to 20 s.

## Steps

`recovery_benchmark heavy.toml intact 6`, seeds 1 and 2, in simulated seconds. Each row adds to the one above.

| step | records: p90 | last | lockouts: median | p99 |
| --- | ---: | ---: | ---: | ---: |
| before | 250, 255 | 875, 1,090 | 74, 75 | 284, 208 |
| reserved slots; urgent items pass the window; a congested site does not batch; a gateway sends on each acknowledgement | 210, 225 | 550, 485 | 74, 71 | 121, 112 |
| commits and items are forwarded at once; orders are repeated every 2 s | 190, 185 | 285, 290 | 67, 67 | 97, 100 |
| the flag for a backlog, and the two changes for busy links | 185, 170 | 275, 255 | 67, 67 | 101, 96 |
| as landed, with seed 3 too | 215, 185, 205 | 295, 335, 275 | 66, 67, 67 | 97, 95, 102 |

Any change shifts the draws, so differences of 50 s in the last record mean nothing. With the faster replicas alone, the three seeds
had 1,230, 530 and 545 s, and a p99 of 212 to 230 s.

Bulk, in the network of the unit tests, in records a second without loss and at 22%:

| step | one site, 5 hops | six sites behind two relays |
| --- | ---: | ---: |
| the flag for a backlog | 19.0, 8.4 | 19.8, 15.3 |
| a stream is repeated one cycle later | 18.5, 7.8 | 24.9, 16.9 |
| a stream has an acknowledgement in every 16th frame | 18.6, 8.5 | 38.2, 26.3 |
| limit | 25, 25 | 44, 34 |

Before, the single site sent about 2.5 records a second at 25% loss, and the six sites 16.7 at 22%.

On real processes, one run each, with the faster replicas too. The earlier figures are those of the test that found the bugs.

| case | before | after |
| --- | --- | --- |
| 3 h of outage, 100 sites, 22% loss: lockout acknowledged | 623 s | 26 s |
| 6 h, 200 sites: lockout acknowledged; all records stored | 1,296 s; 40 minutes | 16 s; 285 s |
| loss of a store of 1.68 million records: lockout acknowledged | 163 to 237 minutes after the start | 37 and 41 s after an order at 2 minutes |
| the same: releases are taken | after the site's whole log | once the gateways' logs are stored, 12 minutes after the start |
| the same: the rings return over the radio | 30 to 40 records/s | 95 to 150 |

## Options that failed or were left out

| option | verdict |
| --- | --- |
| A relay infers a backlog from a commit after 15 minutes without one | It passed the benchmark. A chain with one busy site at its end then still sent 4 records a second, since only the first commit was quick. A bit in the header replaced it. Old programs ignore that bit. |
| Every urgent item is repeated every 2 s, and all frames are 100 ms apart | The first reading of a spill is urgent too. Storms without a fault had 4 to 9% more link frames, and a peak airtime of 6.1 to 6.9% in place of 5.6 to 5.9%. Both now apply only to orders and to a recovery. |
| A separate frame for orders, outside the spools | Rejected by argument. A historian's view is current if no peer has acknowledged more uploads, so an order's records must be in that numbered stream. A gateway therefore sends nothing out of turn; it sends the whole spool in seconds. |
| The newest records first, behind a gap | The views would show a loss that is none, and the receipt would free the ring. |

## What it costs

- Storms without a fault: nothing measurable. `cells` had 253,000 to 259,000 link frames in three seeds, and 247,000 to 313,000 before.
- `heavy` with an outage of 3.5 hours, two seeds: peak airtime is 16% in place of 13 to 15%, and under `csma` 13.5% in place of 11.5%.
  There are 0.5 to 1.7% more frames, and under `csma` 6% more collisions. The age of downstream state is unchanged, at a median of 40 s
  and a p99 of 60 s.
- A spool holds an eighth fewer ordinary items. Records that pass a backlog are sent twice.
- The firmware needs no more static RAM.

## What stands in the way

- One distant site reaches a third of its limit under loss. A commit covers a prefix of a spool, so it waits for the unluckiest
  item at every hop, and the round trip is about 150 s. Only larger spools would hide that, and their size is part of the disk's layout.
- A release after the loss of an old store waits for every gateway's own log. That passes through its spool too, at about 200 records a
  second, so a gateway with an actuator and 120,000 records took 11 minutes.
- Commits still wait until the replicas have been read (LH10), since an item is freed only once two replicas hold it. Orders no longer do.
