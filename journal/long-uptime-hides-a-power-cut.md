# A power cut of a PLC with a long uptime read as no spill (AK1)

**Found by** a tester.

**How it showed.** A PLC lost its power for 10 minutes while its controller ran on. The return had no spill, and was complete.

**Cause.** `StopDetector` asked only whether the PLC's clock had advanced by at least the outage. A restart from 2^31 ms or more, which is half of all time, is a large positive step. A clock that runs without power passed too.

**Fix.** The step must match the outage in both directions, and the count of program starts must be unchanged. The first also covers a block of version 1, which has no such count.

**Test.** `P3APowerCutIsAStopWhateverThePlcsClockReads` fails without the fix, and the tester's script exits 0 with it.

## The same mistake in `--test-plc` (AK5)

The test added that step to its elapsed time, so it expected no start of the last hour, and passed a PLC that forgets its pump's starts. It now skips the step at a program start.
A new planted defect in `test_a_planted_defect_fails` passed the test before.
