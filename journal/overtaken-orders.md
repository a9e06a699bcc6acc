# A delayed order replaced a later one

**Found by.** The independent test of the record of orders.

**How it showed.** A proxy delayed a command's datagrams until it had exited 1 and the next command was acknowledged. The old override
or lockout then replaced the later one, or followed its own release. The first command had said that its order was not taken.

**Cause.** Only a release by name was compared with its ticket. The client took any answer without an order for a catch-up.

**Fix.** The ticket and the age bound when a repeat was sent. The historian does not take an override that was sent before it stored
another order of the actuator, nor a lockout if that order has the same author. The client says that its order may still arrive.

**Cost.** Of two concurrent commands, one may need one more repeat.

**Tests.** `OvertakenOrders.ADelayed*`.
