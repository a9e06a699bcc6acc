# A second pass of `--test-plc` skips an epoch (YK7, open)

**Found by** a tester of [plc-test-passed-faulty-programs](plc-test-passed-faulty-programs.md), whose fix causes it.

**How it shows.** After two passes with no boot in between, a site boots from epoch 1 into 3. The store has a `gap` with the cause `empty_epoch`, and an `unverified` epoch. No record is lost.

**Cause.** A pass ends with the key (next epoch, 0). A PLC applies only higher keys, so the commands of a second pass are in that epoch, and the PLC would ignore a boot's commands there.

| option | why not |
| --- | --- |
| Omit the step with the higher epoch in a second pass | Its other commands still use up the epoch. |
| Lower the PLC's key afterwards | The control block has no such write, and it would let delayed commands act again. |
| Undo that step | A PLC that compares keys wrongly would pass again, and then ignore commands after a boot. That is worse than a true record of an empty epoch. |

All three were judged by reading. A boot of the controller in mode `local` or `mesh` between the passes avoids the gap.

**Test.** `test_two_passes_in_a_row_skip_no_epoch` is a strict expected failure.
