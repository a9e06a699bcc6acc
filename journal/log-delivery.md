# Logs that never arrived

## 33 neighbours

A site whose only neighbour had a full table got no route. A larger table only moves the limit, and 1,000 receive windows do not fit in
32 KiB. A window is soft state, though, if the sender remembers which items were confirmed. So frames name their sender, and a site with
a full table keeps a cache of 32 more windows. A window that owes a confirmation is not evicted. A relay with 158 senders is tested.

## 30% loss in 60 s bursts

Twelve generated cities of 300 sites, 6 h each. The figure is the time from the end of the run until every log has arrived; the limit is 7,200 s.

| variant | drain, s | cities incomplete |
| --- | ---: | ---: |
| released | 905-6,575 | 0 |
| with tags and the new statuses, and a site with no route keeps using its commissioned next hop | 905-6,965 | 1 |
| and a relay's own items take at most half of a congested spool | 725-5,495 | 2 |
| and the limit of attempts adapts | 725-1,685 | 0 |
| the last, without the rule of half a spool | the same to the second | 0 |

The first guess was that sites were slow to regain a route. It was wrong. A trace of each link's state showed routes flapping: 12
attempts last 4 minutes, two directions with such bursts are often down that long, and each change of route sent a whole spool again and
forgot its commit markers. Spools stayed full, and one relay's own backlog took every freed slot, so that its child sent nothing for 8 hours.

A fixed limit of 90 attempts would take 30 minutes to route around a dead relay on a good radio. The limit is instead three times the
longest recent run of attempts that was answered in the end. The rule of half a spool gains nothing once spools are not full. It stays because
the starvation that it prevents was seen.
