# Re-issued grants

## Problem

A grant kept the age of its owner's sample, and P1 drops it at 60 s. At 3 to 5 s a hop, loans began to expire on the way
after about 8 hops. In `idle-plant-10-hops` the regulator never released more than its share, and spilled while the plant
stood half idle. Sewers are up to 90 hops deep.

P1's 60 s cannot grow, but a reservation can. A relay may grant from its own sample up to 58 s after its grantor's sample,
so its grantor must count the loan for 60 s longer. A waiver must outlast the owner's loan plus the time that its
acknowledgement travels, so it grows by 120 s for each re-issue.

## How often to re-issue

These were weighed on paper, not by comparing runs. The periods are for 90 relays and a stroke of 120 s.

| option | reservation | waiver | verdict |
| --- | ---: | ---: | --- |
| every relay | 5,590 s | 11,160 s | simplest, but 60 s a hop: a rebooted relay would grant nothing for three hours |
| segments of 3 hops | 1,990 s | 3,960 s | tried first |
| segments of 4 hops | 1,510 s | 3,000 s | chosen: chains of up to 3 relays need no re-issue |

## Safe, but not live

The first version passed the lease tests, which had at most 3 relays and no loss, and it fixed the idle-plant cases. It was
also safe: neither spin nor random faults on long chains broke P4. But under loss a long chain seldom had its loan.

The table gives the mean part of the loan in force over three hours, with 22.5% of frames lost independently and one gate
borrowing the share of another on a second chain. "Never" means no full loan within 4 minutes plus 30 s a hop. One seed.

| losses that a lease survives | report interval | 3 relays | 10 | 30 | 90 |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 3 (first version) | 20 s | 97.0% | 85.0% | 13.9% | never |
| 3 | 10 s | 99.9% | 99.6% | 95.6% | never |
| 6 | 10 s | 100% | 99.9% | 99.9% | 68.6% |
| 6 | 7 s | 100% | 99.95% | 99.3% | 94.4% |
| 9 | 7 s | 100% | 100% | 100% | 99.6% |
| 9, and 0.5 for each re-issue (chosen) | 7 s | unchanged | 100% | 100% | 100% |

Reports were the larger cause. A comment said that two could be lost at 20 s, but the third arrives at 64 s. Each report
is its sender's own, so an expiry on any one hop cuts the demand all the way down. Faster grants alone (10 losses, 20 s)
still gave no loan at 90 relays. There a second effect shows: each hop takes 0.2% of the reservation off the lease for
clock drift, up to 12 s in a segment. That grows with the chain, and nothing beyond 90 relays was tested.

The closed loop gains less than the table suggests. In `idle-plant-27-hops`, fallback decisions fall from 185 to 18 and
spill from 2 m3 to 0, for 81% more frames. Over 16 storms on 150-site cities of four families, two of them deep, spill is
202,993 m3 before and 203,397 after, and two other settings give 202,127 and 202,721: no measurable change. So the faster
schedule applies only to chains with a re-issue. Lindmere's frame count is unchanged.

A wrong guess: the first count of gaps compared the allocation with the exact offer, and showed 67% on a chain of one
relay. Nearly all of that was the allocator's deadband, which keeps a slightly lower grant.

## Passing a stop upstream

A relay said "stop" by forwarding its parent's expired age. That failed in two cases. An overflow without actuators relays
leases but publishes a fresh pressure of its own, and so does an owner that has rebooted. The loan then died out one
segment at a time, up to 58 s each. The reservation covers that, but P1 wants it said at once. A frame already named its
reservation's length, so a length of 0 now means that the sender grants nothing. No new field was needed.

## The model

A tick is a grant's whole lifetime, so a re-issue is modelled at its worst: a relay may grant once more in the tick after
its own grant expired. Five mutants must fail: no longer reservation, one extension for two re-issues, taking a shorter
reservation, re-issuing later still, and re-issuing a superseded grant. With waivers extended as in the code, two searches
passed 16 and 22 million states without finishing. Safety does not depend on the extension, so the searches keep 240 s and
only the replay on the real classes uses the true length. Two re-issues with waivers of 120 s held in 13.0 million states;
the routine check leaves waivers out of that chain and has 0.7 million.

## The examples

`stale-news` has 8 hops at the default delay and 640 m of trunk, which the front of a surge crosses in 165 to 190 s. With
`transit_weight = 0` it spills 71 to 874 m3 on seeds 1 to 5, and with the defaults nothing. The defaults also spilled nothing
on 32 other sizes of chamber, gate, trunk and outlet, with three seeds each; the naive variant spilled in 89 of those 96 runs.
For `two-branches`, five combinations of `transit_weight = 0`, `approach_time_s = 10` and `horizon_s = 60` all spilled
nothing, so it has no naive variant.
