# Another site's PLC acknowledged a lockout

**Found by** a tester (TC3). With swapped addresses, `lockout G1` was acknowledged while G1 was free and G9 was latched.

**Cause.** Another site's test stamp counted as "untested", and an untested PLC takes lockouts.

**Fix.** Stamps are odd, and a new program has 0. A PLC with an odd stamp that is not this site's, with any set of cut-outs, gets no write, and its order registers are not read. The site runs in shadow mode with `plc_defect`.
Refusing its samples too was rejected: a renamed site would log nothing until its PLC is tested again.

**Test.** `ConfigMarkTest.AnotherSitesPlcGetsNoWriteAndOneWithOtherCutOutsTakesLockouts`.

**Cost.** A renamed site takes no lockout until `--test-plc`.

**What is left.** An untested PLC, and one stamp in 2,048, cannot be told from the site's own. The other PLC's readings are still logged as this site's.
