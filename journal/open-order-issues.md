# Why some bugs of orders stay open

**Status.** No longer open. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) fixed these bugs, or made them part of the fault model.

The control block of version 2 and [recorded outcomes](order-outcomes.md) have since fixed these, or made them part of the fault model.

| bug | the history that looks the same, and needs the other result | what a fix would take |
| --- | --- | --- |
| A release clears a latch that was cleared and set again unseen. | Nobody touched the latch. Every register is equal. | A PLC that zeroes the orders, as its manual asks. |
| An unseen latch ends no override. | There was no latch. Every register is equal. | The same. For an actuator's first order, also a command at each site's first boot that fills its words; not tried. |
| A latch that is cleared unseen supersedes a later override. | It was cleared after that override was given. | A PLC that retains the time. |
| A pending order or an owner is lost with all its copies. | It was never given, or given by another name. | More copies, which only raises the number of disks. |
| A counter that stands while the controller is down prolongs an override. | A shorter downtime of the controller, and a step of its clock. | Ending the override after every step of the site's clock, which a site without a route could not undo. |
| An old disk and a new PLC latch a released lockout. | A current disk and a new PLC, with a crew at the asset. Disk and registers are equal. | Waiting for the historian, which leaves that crew unprotected for minutes. |

`fault_search --orders` found one more, with seed 91000151. A lockout that was taken during a refill learnt only later which one it replaces. A second refill
restored that link after the site's reports, so its release is dated 195 s early, by a report that still held the replaced lockout. The state is right. Only the site's outcome dates a release now.

The independent test of the record of orders refilled a historian with 1,733 overrides of one gate, and a lockout waited 31 s. Each restored order derived
the states of all its actuator's orders again. Only open orders are visited now.
