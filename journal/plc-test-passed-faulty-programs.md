# `--test-plc` passed four faulty programs (CN12)

**Found by** the tester of the connectors.

**Cause.** The test tried deadlines and keys only on *set*, keys only in one epoch, the watchdog only with heartbeats, and the float only at its rising edge.

**Fix.** It sends each invalid command in all five kinds, expired commands while the watchdog runs out, and a *set* under the raised float. Its last command has the key (next epoch, 0), which must be applied, and is followed by one of the lower epoch, which must not.

The first attempt went on with ordinary test keys in the next epoch. The next boot then had to skip that epoch, and the historian wrote a gap for it. No record has the sequence 0, so a boot can use that epoch.

**Cost.** About a minute more for each actuator. A second test without a boot in between costs [one more boot](second-plc-test-skips-an-epoch.md). A controller of an earlier release skips one after any test.

**Tests.** Five more planted defects in `test_a_planted_defect_fails`.
The new tests of this bug were seen to fail without the fix.
