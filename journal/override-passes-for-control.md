# An override passed for control after a restart or a wake (AK4, AK6)

**Found by** a tester. It is what remained of [XK10](pump-limits-at-a-return.md).

**How it showed.** A `mesh` site had left its pump to the PLC, whose own logic had used all six starts. During a short override to stop, the controller restarted, or the mesh woke.
The law then kept the pump, and could not start it. It stayed off for 452 to 482 s, and the well rose over its crest.

**Cause.** The conditions for a takeover were checked only if the site knew that it had handed over, or if no actuator was driven. A boot and a rest both lost the first, and the override hid the second.
A boot also forgot that no return need wait for the limit on starts.

**Fix.** A rest counts as a handover. A boot finds in its log whether an override took each driven actuator from the hardware, with no setting of the law since the last return.

Not counting any overridden actuator as driven would need no log. But a site in control would then hand over, and release its water, whenever an override met a worn gate or a pump without starts.

The first version broke `HoldAcrossRestartsWhileTheFeedbackIsDead` with 7 starts: the pump now returned, and a boot recalled no start that followed a return. It now does, once the PLC has missed another start.

**Cost.** A boot reads its ring up to twice more for each driven actuator that has had an override. With a new disk, a site whose driven actuators are all overridden hands over until its first grant.

A second tester showed that a trip by the watchdog logs no return (BK3). The actuator's `hardware_trip` record now counts as one, and `ARestartInAnOverrideReturnsAPump...` failed before.
That record names only one actuator, so a site's others are not covered. Counting it for all would be wrong after a float's trip, which leaves a running pump driven.

**Tests.** `ARestartInAnOverrideLeavesNoWait...` and `APumpThatAnOverrideDrivesAtTheEndOfARest...` fail without the fix. Both of the tester's scripts exit 0 with it.

**A regression of that repair (CR22),** found by a third tester. If the law retakes a pump in the sample that shows its trip, the trip's record follows the command, and a later boot returned the pump.
A trip with the time of the last command no longer counts. `ARestartKeepsAPumpThatTheLawRetook...` failed before. No tester has tried this repair.
