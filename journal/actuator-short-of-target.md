# A working actuator that missed its target kept its last setting

**Found by** a tester (TC1). A gate whose positioner stops 1.5% short stayed shut for the hour observed, and a pump with a feedback of 0.94 ran into a surcharged manhole.

**Cause.** The monitor's tolerances were tighter than those of `--test-plc`. And the law gives a stuck actuator no new target, while only a new target or a movement ends the verdict.

**Fix.** A gate may stand 3% from its target, and a pump runs from 5%, as in the test. A gate that is stuck while closing returns to the PLC once the pressure downstream no longer asks it to hold water.
If it then opens, the law has it again. Returning it at once was rejected, since that would release its water into the surcharge.

**Tests.** `ActuatorMonitorTest.AnActuatorThatPassesThePlcTestIsNotStuck` and `ReturnTest.ReturnsAGateThatAnObstructionKeepsFromClosing`.

**Cost.** A gate that sticks within 3% of its target shows only at its next move. While the pressure lasts, an obstructed gate stays as it is up to the flood level.
