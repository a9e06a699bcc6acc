# An override that is listed as `unknown` starts later (VO5)

**Status.** Open.

**Found by** a tester of the fix in [peer-override-called-unknown](peer-override-called-unknown.md). It is no regression: the fix of CR1 is incomplete.

**Promises.** ORD3, ORD12.

**How it shows.** Two healthy historians, and a PLC outage of 15 minutes. After 10 minutes the second historian's page lists the pending override as `unknown`, while the first lists `pending` and still sends it.
It starts when the PLC returns (4 of 4 overrides), although the manual says that it can no longer start. With one historian it stays `pending`. c8044460 listed it as `unknown` from the start.

**Cause.** The orphan timeout runs while the site `is_reachable`, also when the site cannot reach its PLC and the sender is alive (`services/historian/orders/order_reconciliation.cpp`).

**Script.** `tests/known_bugs/scripts/peer_lists_sent_override_as_unknown.py`
