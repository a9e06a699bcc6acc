# Above the flood level, repeating "start the pump" kept it off (XK5)

**Found by** a tester. A pump had used its six starts, and the level passed its limit. An operator sent an override of 1 every 40 s. Each was acknowledged, and the pump stayed off for 441 s; with no override the PLC starts it after 54 s.

**Cause.** No command may start that pump, so the controller withholds its heartbeat and lets the watchdog return it. Every applied command restarts the watchdog. The issuer holds back the orders of the other actuators for that reason, but it took this one for urgent, and passed its orders too.

**Fix.** The guard sends such a pump no order but a lockout. The override follows once the PLC has the pump, up to a minute later.
Dropping the orders in the issuer would have missed the first one, which comes before the actuator counts as unresponsive.

**Test.** `OverridesDoNotKeepAPumpWithoutStartsFromItAboveTheFloodLevel`, which fails without the fix.
