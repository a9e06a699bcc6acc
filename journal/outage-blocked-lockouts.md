# After a historian's outage in a storm, no lockout was confirmed for 10 to 20 minutes

**Found by.** The independent test of the limits (LM2).

**How it showed.** After 3 hours of outage on 100 sites, a lockout latched in 5 s. It had a gateway's copy after 540 s, and was
acknowledged after 623 s. After 6 hours on 200 sites those were 704 and 1,296 s.

**Cause.** The spools were full, and nothing frees them until the historian has read its replicas. The records of the copy and
the outcome got no slot. They then waited behind their site's unexported records, and at each hop behind the whole spool.

**Fix.** An eighth of each spool is reserved for urgent items. A site exports an order's records ahead of its cursor, each relay
sends them ahead of its window, and the historian takes a copy from held records. See [backlog-transfer](backlog-transfer.md).

**Tests.** `FullSpools.ALockoutIsCopiedAndAcknowledgedWhileNothingIsCommitted`, and the suite `Recovery`.
