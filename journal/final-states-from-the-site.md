# Facts about orders that only the store or a clock had

A final state must never change, and no wall clock may decide one. The fault search and the tests of several historians had left these cases.

## An override that was never sent

It expired behind an unanswered release, and the historian stored `expired`. After a rollback the row was pending again, the site refused it for its missing version, and it became `superseded`.

| option | result |
| --- | --- |
| Derive the state again from the restored dates | Fixed the seed, and failed 24 of the next 1,000. |
| Put the final state in the gateways' copy | Not built. The state must wait for the copy, and a dead gateway lets the site's refusal come first. |
| Always `superseded` | Stable, but the wrong cause. |
| **Let the site refuse it** | One path for sent and unsent overrides, and the one that several historians already took. The row keeps `kUnsentVersion`, so later overrides do not wait for the refusal. |

The cost: while its site is cut off, such an override shows `unknown` and not `expired`, as a sent one does.

## A queue of releases

Releases with nothing to end only change the version. 21 of them queued in an outage and took a round trip each (`--orders` 300004585).

The first fix ranked them in memory, sent the last, and acknowledged the others from it. **81 seeds had failed when the search was stopped**, because a new store could not repeat that inference, and acknowledged releases were pending again.
A repeat now names its author's first as its target. That is in the copies and in the site's log, and the existing rule for one target does the rest: 40 releases take two round trips.

## Two overrides that were superseded for nothing

- A site that boots with an empty disk logs its PLC's last local latch again. The historian took that for a new latch, and withdrew a waiting override (471000770). It now ignores an outcome that it has under a lower key.
  A latch that really is new is still refused by the site.
- The test for that failed for a second reason. An override behind an actuator's very first order was bound to version 0, because the outcome arrives before the report, and no earlier report existed to be outdated.

## A peer's dates

A historian took the expiry of a peer's override from the peer's copy, on the peer's clock. The site's report has the seconds that remain, and the historian knows the site's lead over its own clock. It now moves the dates of any override
that it did not take itself to agree with those two, if they differ by over 45 s.

## An epoch that only the store had

The historian's grant to a site without a count was in `announced_epochs` alone. The replicas already held a reservation for epoch 1, so that now has the epoch, and the answer waits until it is durable. Earlier releases read any reservation as epoch 1.
A gateway does not wait, since it serves no replica before it has an epoch, and no relay holds its records.

## Wrongly refused in a plant pause

Seeds 83001007 and 83401047 of `--rain-gauges --gauge-offsets`. The plant paused a minute after the historian's start. No simulated controller runs a cycle without a sample, so no gateway could upload, and the refusal was right.
The checker counted only faults that list the gateway. It now counts a stopped plant too, in the same windows of four minutes.

## A dead gateway of two (open)

A lockout needs one copy there. Take two histories: in one, gateway B is cut off, A logs a lockout, A dies and the store is rolled back; in the other, no lockout is given. A starting historian sees the same store and the same log of B in both.
So it must refuse overrides in both, or lockouts must wait for both gateways, which is worse.

A gateway that died long before the start is different. The historian could copy every pending lockout to B, and then log there that A no longer counts. `revoke` records the same fact by hand. The automatic form was not built.

## Three more from new seeds

- **A release was acknowledged and ended nothing** (473000856). The override's outcome had arrived and its report had not, so it was neither pending nor held, and the release got no target. It is now live from its outcome until a later report.
- **A rollback revived an override that a later one had stopped** (91000280, with `--gauge-offsets --storage-trial`). The later one's copy now stops it again.
- **A PLC's first override ran again at its replacement** (91000597, the same mix). Both PLCs have version 0, and the controller was paused before it saw the first one's next version. After a gap of over 15 s, or a boot whose log ends in the command,
  version 0 now counts as a new PLC, and the override is `unknown`. A site that has lost its disk too cannot tell.
