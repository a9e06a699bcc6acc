# Isolated samples of a PLC made a dry outfall unknown

**Found by** `fault_search --devices`, in the seeds 230002043, 230002052 and 230002058.

**How it showed.** A PLC that answered once in over 35 s, eight times in a row, left a dry outfall's volume unknown, although one unbroken outage is exact.

**Cause.** Each level is used with the next sample. After an outage it is too old, and `CrestMonitor` counted it as a failure of the gauge.

**Fix.** A stale level still says nothing of the crest, but counts as missing only if it was implausible. It costs no memory.

**Tests.** `SpillWitness.IsolatedSamplesInAnOutageOfTheLinkLeaveItExact`, seen to fail without the fix. `IsolatedSamplesWithoutALevelAreUnknown` passes before and after.

**A regression (BR1).** A tester found that a stale level over the crest was excused too, so a dead meter gave a complete return of 0. Only one under the crest is now. The test is `IsolatedSamplesOverTheCrestAreUnknown`.
