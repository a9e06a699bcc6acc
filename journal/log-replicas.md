# A second copy of every acknowledged record

**Status.** Partly replaced. Replicas are now bounded ([replica-window](replica-window.md)) and written before the acknowledgement ([acknowledge-after-replication](acknowledge-after-replication.md)).

## Problem

An acknowledged record was on its site's ring and in the historian. After the site's disk was replaced, nothing made a new second
copy. On Lindmere, replacing a tenth of the disks and the historian's 25 minutes later left 240 sites without their first epoch.
A refill of the historian from the rings also took 58 minutes, because a site that missed one flood waited for its next status.

## Options

Decided by argument:

| option | verdict |
| --- | --- |
| Send a site its records back | Needs a reliable transport down the mesh, megabytes of radio beside control news, and a ring that takes old keys. It does nothing while the site stays dead, which is the usual state of a machine whose disk failed. |
| Copy to a gateway what a boot record shows to be lost | No radio. But it too starts only when the site returns. |
| Gateways keep whatever they relay | Free, but nothing restores a gateway's copy, or its own records. |
| The historian always mirrors everything onto two gateways | Chosen. It needs no detection of a site's loss at all, and it outlives the ring's week. |

The gateway is a block store with no state in RAM: 20 lines. The historian stores nothing about the replicas either. Each session
reads the blocks, which tells it the keys that the gateway has, and appends the difference. So one path serves the first boot, a
restart, a rollback and an empty disk at either end. The price is reading every replica at each boot. A stored high-water mark with the
last block's tag would avoid that, and is the next step for a deployment of years.

New records are encoded from a cache of the last ten minutes. Reading each back by key was estimated at 0.5 s a day on Lindmere.

## Result

| Lindmere, `cells` | before | after |
| --- | ---: | ---: |
| sites that keep their first epoch in the case above | 2,160 | 2,400 |
| refill of an empty historian, min | 58 | 15 |
| p99 news age meanwhile, s | 65 | 65 |

## A flipped bit

Seed 7002135 of the fault search lost 12 acknowledged records: a site lost its disk, an hour later one bit flipped on nearly every
disk, and 212 s after that the historian lost its own. A small city's replicas are a few dozen blocks, so both were hit in the same
records. A ring corrects one bit in a slot, and a replica dropped the whole block. The first reading was that every copy had been
destroyed, and that the checker should excuse it. All but one bit of each copy was there.

| option | verdict |
| --- | --- |
| Excuse it in the checker | The records were recoverable. |
| A third replica, or faster scrubbing | Makes it rarer. No scrub covers a flip just before the loss. |
| An error-correcting code in the block | A new format, for what the tag can already do. |
| Try each of the 4,096 bits against the tag | Chosen. It leaves 52 of the tag's 64 bits against a forger, who gets 64 attempts in 5 minutes. |

A corrected block is not rewritten in place: a gateway that cannot write would then never finish being read. Its records count as
missing from that replica, and the usual path appends them.

## Authentication

A tag on each item stops alteration, but not loss: a relay could report a commit and discard the items, and the ring would be
overwritten a week later. Authenticating the hop-by-hop commit is impossible, since one index serves all origins, and a tag for each
origin and commit would need a frame down every route each minute. But only the ring needs the truth, and it needs it rarely. So the
commit stays a hint for spools, and a receipt for every 512 records frees the ring: 2,700 frames a day on Lindmere. A 64-bit filter of
the route's sites confines its flood; a whole tree would take about 680 frames for each.

SipHash-2-4 was chosen over AES-CMAC and HMAC-SHA256 because it has no key schedule to keep for 2,400 sites and is made for short
inputs. The tag and the sender's address take 10 of an item's 84 bytes. That broke the test of a 4 h outage with 48-slot spools, which
allows 3,600 s to drain. Over eight seeds:

| variant | drain, s |
| --- | ---: |
| before tags | 250-1,130 |
| with tags and receipts | 4,250-6,220 |
| and a congested site ignores requests for records that are still on their way | 2,500-4,270 |
| that, and only full items in a congested spool | 2,180-5,010; dropped |
| that, and sending on receipt of credit instead of in the next cycle | 2,500-3,650; dropped |
| that, and retransmitting the holes of a confirmation at once | 1,330-2,830; shipped |

A test that corrupts one site's packets found that a single false epoch shut a link until the receiver rebooted, since lower epochs
were refused. Any other epoch now restarts the window.
