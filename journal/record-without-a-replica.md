# A readable record that has no replica

**Found by** the fault search, seed 60053814: one record of INLET was committed, and is missing at the end, under a gap.

**Cause.** It reached the historian less than one commit period before every site lost power. INLET's disk and the store were destroyed before the power returned, so nothing could have kept it.
In seed 71000857 two records were committed while one of their gateways was paused, and the other three disks were destroyed within 150 s.
The sites had not been told that these records were safe, but readers saw them as any other.

| option | cost |
| --- | --- |
| hide a record until it has replicas | saves no data, and hides the last alarms and order states in a power loss |
| a flag in each row | a second write of every record |
| one replicated key for each site (chosen) | one small row for each site and commit |

The key is the site's last at the newest commit that all its replicas hold. One replica is not enough, as the second seed shows. A record that fills a gap lowers the key in its own transaction.
The key is written with the next commit, so it is late but never early, and adds no commit that would change a simulation. With several historians, only `get_replicated_commit` changes.

The audit still treats every committed record as acknowledged. The fault search excuses such a loss only if the site's disk and the store were both destroyed, no record that was shown as final or [had time to become so](fourth-review-of-checks.md) is missing,
and the site has a replicated key at the end. The last condition keeps the planted bug `no_replica` failing.
