# An open gate at a shallow flow exceeds its share until the storm is declared

**Status.** Open.

**Found by** `FaultSearch.OffsetsHideTheWholeHeadLossOfAShallowFlow` (seed 93000037), once a change of the statuses had shifted the radio's draws.

**How it showed.** From 5,100 s, N11's open gate passes 310 to 370 L/s against a share of 190. It first throttles at 6,455 s. The audit
reports P4 as broken at 6,300 s.

**Cause.** The flows and that first command's time are the same with the earlier draws. There N11 also got a loan from 5,095 to 5,115 s, which
appears to restart the audit's window, so the test passed by chance. [The earlier fix](hidden-flow.md#an-open-gate-at-a-shallow-flow) counts the
gauges' worst errors only in a declared storm, which probably begins at 6,455 s. Neither inference was confirmed.

**Test.** That seed is now the expected failure `KnownBugs.AnOpenGateExceedsItsShareBeforeAStorm`. So no passing test guards the earlier fix.
