# Why some bugs of orders stay open

Each has an expected failure in `tests/orders/known_issues_test.cpp`.

| bug | the history that looks the same, and needs the other result | what a fix would take |
| --- | --- | --- |
| A release clears a latch that was cleared and set again unseen. | Nobody touched the latch. Every register is equal. | A PLC that zeroes the orders, as its manual asks. |
| An unseen latch ends no override. | There was no latch. Every register is equal. | The same. For an actuator's first order, also a command at each site's first boot that fills its words; not tried. |
| A latch that is cleared unseen supersedes a later override. | It was cleared after that override was given. | A PLC that retains the time. |
| A pending order or an owner is lost with all its copies. | It was never given, or given by another name. | More copies, which only raises the number of disks. |
| A clock step during the historian's downtime expires a pending override. | A downtime of that length. | A clock that nobody sets. The host has one only until it reboots; not tried. |
| A counter that stands while the controller is down prolongs an override. | A shorter downtime of the controller, and a step of its clock. | Ending the override after every step of the site's clock, which a site without a route could not undo. |
| An override is taken despite a lockout that only a dead gateway holds. | That gateway holds nothing. The historian receives the same messages. | Refusing every override while any gateway is down after a start. That lockout was never acknowledged, and ends the override once it is restored. |
| An old disk and a new PLC latch a released lockout. | A current disk and a new PLC, with a crew at the asset. Disk and registers are equal. | Waiting for the historian, which leaves that crew unprotected for minutes. |
| An override that acted is answered `expired`. | Its site failed just before it arrived. | Another answer for every site that is down, which breaks the programs that wait for `expired`. The answer says that it may have acted. |

`fault_search --orders` found one more, with seed 91000151. A lockout that was taken during a refill learnt only later which one it replaces. A second refill
restored that link after the site's reports, so its release is dated 195 s early, by a report that still held the replaced lockout. The state is right. No fix was tried.

The independent test of the record of orders refilled a historian with 1,733 overrides of one gate, and a lockout waited 31 s. Each restored order derives
the states of all its actuator's orders again. No fix was tried.
