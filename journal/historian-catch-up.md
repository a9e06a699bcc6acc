# When a historian may answer

## Problem

A historian with an old or empty disk answered at once. It showed 0 m3 for 5,067, refused a valid override, and took one for a
locked gate.

## Options

Decided by argument.

| question | options | choice |
| --- | --- | --- |
| When to catch up | Only with an empty disk or an unclean stop; at every boot | Every boot. A restored backup looks like a clean stop. Only a boot at time 0 is exempt. |
| What ends it for a site | Any status; a status from after the boot, and the log up to its last key | The second. A status that has waited in a relay says nothing of the records after it. |
| A dead site | A fixed time from the boot; a time without progress | 15 minutes without progress. The released code took 58 minutes to refill 2,400 sites, which a fixed time would cut short or impose on every city. A cap of 6 hours bounds a site that lies. |
| No site at all | Time out; wait | Wait. The historian is probably the one cut off, and it could deliver no order anyway. |
| What an order waits for | The whole city; the gateways and its own site | The second. Those hold every copy and the registers, and one dead sensor must not block all orders. |

A lockout is never refused, so its answer does not depend on what was lost. Only its id does: a burst of orders takes ids ahead
of the clock, and a restored release could then outrank it. Ids may now lead by 60 s at most, and a lockout waits no longer than
that.

Restored orders are not sent until the gateways have caught up. Otherwise an old disk sends a pending release whose superseding
lockout it has yet to read. A test holds that case.

## What was wrong

The first version also waited until the gateways' replicas had been read. They grow with the history, so after some years every
restart would blank the dashboard for long. A replica can add something only where a site's log has a gap, so only a new gap
makes the historian wait for it.

The dashboard reads the store, not the historian. Between the swap of a file and the next boot it would show old data. The store
therefore has a heartbeat, and one that goes backwards also means `catching_up`. A historian whose own file is deleted or replaced
fails its next commit, since SQLite in WAL mode would go on writing to the unlinked file.
