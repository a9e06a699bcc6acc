# One boot counter of 0xFFFFFFFF from the PLC disables the site permanently (TC14)

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** LOG1, DEP9. Corrupt retained memory is bad input, and not in the fault model.

**How it shows.** The site boots into **epoch 0 about 700 times** in a few minutes, also after the PLC's counter has been corrected, and applies no lockout.

**Cause.** The epoch overflows (`core/plc/plc_io.cpp:235`), and `BootSequencer::raise_count` (`core/node/boot_sequencer.cpp:57`) stores the maximum on the disk.

**Fix.** No count or clock gives an epoch above 2^31, so a boot treats such a value from the PLC as that of a new PLC. It then follows its disk and the historian, and overwrites the counter.
Refusing only 0xFFFFFFFF would leave 0xFFFFFFFE to do the same one boot later.

**Test.** `PlcIoTest.ABootCountThatNoSiteCanReachIsOverwritten`. The tester's script exits 0.
