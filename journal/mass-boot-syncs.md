# A city's boot stopped the historian for a sync at each site

**Found by** the independent test of limits (LM6, `slow_sync_and_mass_boot`).

**How it showed.** With 15 ms for a sync and 2,400 controllers starting at once, the historian made no commit for 17 to 24 s, and a
lockout exited 1.

**Cause.** Each announced boot and each granted epoch had a transaction of its own, inside the receive loop.

**Fix.** Between two commits or ticks, the first four changes are stored at once as before. The others share one transaction at the
next commit. Their sites get no answer until then and repeat their requests, so an answer still means that the boot is stored. The
longest time between commits is now 1.1 s.

| option | verdict |
| --- | --- |
| Answer from memory, and store with the next commit | A crash would forget a grant that a site already uses. |
| Defer every change | A lone boot without a count would always wait a second longer. |
| Queue the answers until the commit | Needs a second path for replies in three hosts. The sites repeat their requests anyway. |

**Cost.** In a mass boot, a site without a count boots up to 2 s later.

**The same mistake elsewhere.** Records, statuses and peers' rows already share the commit, and a gateway syncs a batch of replica
writes once. These still have a sync each, but their rate is that of operators' orders: a submitted order or alarm action, an abandoned
or undelivered order, and a relay's frame with an urgent item. The site loop takes a due sample between such frames.

**Tests.** `MassBoot` in `tests/log/announced_epochs_test.cpp`: 99 boots took 99 transactions, and now take fewer than 10.
