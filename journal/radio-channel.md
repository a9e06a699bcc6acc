# The radio channel

## Problem

One channel model must serve a simulator that sweeps sites in batches on several threads, and 2,400 processes that cannot
sense a 4 ms frame at 60 times real time. It runs about 60 million times in a simulated day, and must give the same
results in any order of sites.

## Access

| option | verdict |
| --- | --- |
| Unslotted CSMA in microseconds | Needs one global event order, so no batches, threads or processes. |
| Shared slots with carrier sense | Kept as `access = "csma"`, for comparison. The simulator runs it slot by slot on one thread. |
| Slots from a distance-2 colouring | Chosen. No hidden terminal or half-duplex conflict can occur, and a frame waits at most one slotframe. |

At rain onset on Lindmere, CSMA lost 614,000 receptions to collisions with periodic sending and 132,000 with urgency-driven
sending. Slots lost none. Collision tracking is enabled for each receiver whose neighbourhood shares a slot, which is computed
from the plan and not assumed from the access mode, so a faulty colouring would show up as collisions.

## Loss

Stepping a two-state chain for each link and slot would take 4 x 10^10 steps a day. Evaluating the transition probability
at each frame needs an exponential. Instead the state is redrawn at the events of a Poisson process, which gives the same
chain, and only the next event is stored: one hash and one table look-up for each frame, in 16 bytes for each link. The
tests measure the mean loss and the burst length at several send intervals.

A draw is a hash of the link and the slot, so links may be processed in any order.

## Limits found

The busiest neighbourhood uses under 5% of its airtime at 250 kbit/s. At 20 kbit/s with no hop delay it reached 30%: the
floor on news intervals allows for the bitrate, but forwarding, reports and log uploads come on top.
