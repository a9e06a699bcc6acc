# The historian records outcomes

**Problem.** Each change derived the state of every order of its actuator again, from all history and from dates. A clock step revived or shortened
an override, a refill of 1,733 overrides delayed a lockout by 31 s, and the later of two overrides was known only to the historian that counted them.

| question | options | choice |
| --- | --- | --- |
| A PLC loses an override. | Send it again for its remaining time; or let it end. | It ends. The remaining time came from dates, which caused both clock bugs. |
| A pending override meets a restart of the historian. | Always `unknown`; the gateway's clock beside its copy; the machine's monotonic clock. | The last. The first drops a confirmed order at each `restart`. The second also covers a lost disk, but needs the age in each copy and a bound on a status's delay. |
| Which override wins? | The historian's count; the age at the site; the PLC's version. | The version. A count does not span historians, and no hop can measure the backhaul's delay. |
| The cost of a long history. | Delete ended orders; index them. | An index of targets and a set of open orders. Only overrides needed implicit successors, and the version replaced those. |

**Cost.** An override that is given after a local latch has ended, but before the historian has heard of that, is superseded and must be given again.
Two tests demanded that it act. It cannot be told from one that was given under the latch and delayed on the backhaul.

**Wrong guess.** A pending override first followed every change of the version while an earlier release was pending. `OrderSearch`, seed 13, then bound
one to a version in which the local latch was set, and it stayed `pending`. It no longer follows a report that has the latch.

**Still inferred.** A lockout's state, and the link to the lockout that it replaces, still follow from the reports. So does the end of an order in the
history, although the `order_outcome` records have it.
