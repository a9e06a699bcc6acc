# Where an order lives, and what acknowledges it

**Status.** Mostly replaced. The gateways' copies remain, but see [orders-by-name](orders-by-name.md) for ids and precedence, and [order-outcomes](order-outcomes.md) for states.

## Problem

Faults caused from outside the run broke three things on the released code, with a clean audit each time.

- A site acknowledged a lockout when it logged it, one or two samples before the latch. Frozen at that moment, its gate
  went fully open on the fail-safe, 6 times of 6.
- A site read its orders back from its disk. An old disk revived a released override, and an empty one forgot a live one.
- One id ordered all orders of an actuator. An override from a historian with an empty disk outranked a confirmed lockout,
  4 times of 4.

## Options for the site

Decided by argument.

| option | verdict |
| --- | --- |
| After a boot, obey nothing until the historian confirms it | Control would wait for the historian, or drop a live override. |
| Keep only the order's id in the I/O module, and the rest on the disk | Detects an old disk, but an empty one still loses the setting. |
| Keep the whole order in the I/O module | Chosen: 16 bytes for each actuator. The scan of the ring at boot is gone. |

The module stores the registers without reading them, so a PLC needs no rule of ours. There are two ids, one for the latch
and one for the override. A lockout is compared only with the latch's, so no override can outrank it, however late it arrives.

## Options for the acknowledgement

| option | verdict |
| --- | --- |
| Log the `order` record only once the order is in force | The first plan. It puts the author after the command, and changes the meaning of a record in stored logs. |
| Join `order`, `latch` and `outcome` in the historian | A crash after the latch leaves no outcome. It says nothing of a module that was replaced. |
| A new record of the registers, at each change, each boot and daily | Chosen. It also tells an empty historian of a lockout that is older than the ring. |

An override's setting is commanded before its registers are stored. The other way round would delay the gate by 10 s, and
acknowledge an override that had not moved anything.

The historian's states were SQL updates that depended on the order of arrival. Now each state is a function of an actuator's
orders and its newest report, and is derived again after every change.

## Keys

An Ed25519 signature would need no secret at the sites. Its 64 bytes do not fit a 106-byte payload beside an order and its
author. An HMAC under each site's own key fits, and gives a thief only the site that they already hold. Gateways can then no
longer verify copies, so they take them from the backhaul alone, and the historian verifies its own tag on their return.

For an id from the future we considered serial-number arithmetic, which breaks the order of the historian's tables, and
"replaces every id up to N", under which a replayed release ends a later lockout. The order names the one id that it replaces.

## What was wrong

Leaving the request's id out of the copy looked harmless: a retry after the loss of the historian's disk would store the same
order twice. The fault search with a stream of orders did that in about half of its seeds. In one, the second override had a
larger id and a later expiry, and undid an acknowledged order. The id is now in the copy and in the site's log. A scenario's
operator also waits for each order's confirmation before the next for that actuator.

The first test of the frozen controller passed on the released code. It looked for the site's own `hardware_trip` alarm, which a
controller that stays frozen never logs. It now reads the plant's trace.
