# A release started a handed-over pump within its minimum rest

**Found by** a tester (SF2). A lockout stopped a pump under the PLC's own logic, and its release started it 20 s later.

**Cause.** To free an undriven pump is a handover, but the guard passed every release unchecked.

**Fix.** A release that frees the last lockout of an undriven pump waits for the minimum rest. A later lockout still displaces it. The limit on starts does not delay it: that could take an hour, and the PLC's own logic has none.
Taking the pump over first is not possible, since a PLC ignores a setting under a lockout.

**Test.** `PumpLimitsTest.ReleaseHandsAPumpToItsOwnLogicOnlyAfterItsRest`. The script's rest is now 70 s.

**Cost.** Such a release is acknowledged up to a minimum rest later. Clearing the local latch is up to the PLC, and does not wait.
