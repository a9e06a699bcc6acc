# A second pass of `--test-plc` skipped an epoch (YK7)

**Found by** a tester of [plc-test-passed-faulty-programs](plc-test-passed-faulty-programs.md), whose fix caused it.

**How it showed.** After two passes with no boot in between, a site booted from epoch 1 into 3. The store had a `gap` with the cause `empty_epoch`, and an `unverified` epoch. No record was lost.

**Cause.** A pass ends with the key (next epoch, 0). A PLC applies only higher keys, so the commands of a second pass are in that epoch, and the PLC would ignore a boot's commands there.

**Fix.** The site boots into that epoch anyway, logs one sample, and boots again, as it does at a PLC that has served elsewhere. The test no longer raises the boot counter for its own keys.
A test key over 16 epochs above that counter is still skipped in one step.

| option, judged by reading | why not |
| --- | --- |
| Omit the step with the higher epoch in a second pass | Its other commands still use up the epoch. |
| Lower the PLC's key afterwards | The control block has no such write, and it would let delayed commands act again. |
| Undo that step | A PLC that compares keys wrongly would pass again, and then ignore commands after a boot. |

**Cost.** One more boot of a few seconds for each further pass.

**Tests.** `test_passes_in_a_row_skip_no_epoch` and `P2EachEpochThatATestHasUsedGetsABoot`. Both fail without the fix.
