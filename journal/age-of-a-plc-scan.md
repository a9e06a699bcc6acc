# The deployment's check subtracted 1.5 s from each data age (WC4)

**Found by** a review of the checks. Fourteen commands of a rehearsal had data of 60.03 to 60.71 s, and the check had been changed to pass them.

**Cause.** The check had been right. A controller dated a reading by its request, but a PLC serves what it read up to two scans before, and a scan may take 1 s. The rehearsal's plant is such a PLC, with 1.5 s.

**Fix.** A deployed controller publishes each reading as 2 s old (`Sample::max_latency_ms`), and the check subtracts nothing. Simulations read their plant without a delay, and are unchanged.

**Cost.** Downstream state and loans are usable for 2 s less.

**Test.** `FrameAgeTest.TheLatencyOfThePlcsScanCounts` covers the core, and no test the line in `system_devices.cpp` that sets the latency. The fault check itself was not run again.
The new tests of this bug were seen to fail without the fix.
