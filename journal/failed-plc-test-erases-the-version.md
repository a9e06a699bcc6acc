# A failed `--test-plc` erased the version in the PLC

**Found by** a tester, from the code.

**How it showed.** A PLC retained version 2. A test with the file of version 1 was interrupted and repeated. The PLC then had version 1, and the site would have driven with its withdrawn limits.

**Cause.** A test began by writing 0 to the register that holds both the stamp and [the version](version-in-the-plc.md). Only the running test remembered the version.

**Fix.** It clears only bit 0, which every stamp has. An even value was already untested for every release. The check of retention uses the same value, in place of the stamp's complement.

**Test.** `test_a_pass_after_a_failed_test_keeps_the_retained_version` fails without the fix.
