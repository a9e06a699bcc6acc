# A reboot counted wear for commands that a stuck gate had ignored

**Found by** reading the replay of the log, while tracing a handover that had no cause.

**Cause.** A position above the last target counted as an opening by the hardware, so each ignored command added reversals.

**Fix.** A position under 1 that repeats in the next outcome is no opening. A gate that is stuck fully open still looks reopened, which errs toward less wear.

**Test.** `AStuckGateWasNotReopenedAfterEachCommand`.
