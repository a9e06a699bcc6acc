# A returning historian latched a released lockout again

**Found by** a tester (CR4). A historian that had restarted inside a partition sent a lockout that its peer had long since latched and released.

**Cause.** An order that a boot had taken was sent without waiting for its site's log, for as long as that boot lasted.

**Fix.** That shortcut lasts while the order's program repeats it to this historian, or the contact with a gateway has had no interruption of 30 s since. Restarting at each drop notice would not do: a gateway that has rebooted sends none.

**Test.** `FaultSearch.PartitionsFrom*`, by the rule "was latched after its release".
