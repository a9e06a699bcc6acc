# Another site's PLC acknowledged a lockout

**Found by** a tester (TC3). With swapped addresses, `lockout G1` was acknowledged while G1 was free and G9 was latched.

**Cause.** Another site's test stamp counted as "untested", and an untested PLC takes lockouts.

**Fix.** Stamps are odd, and a new program has 0. A PLC with an odd stamp that is not this site's, with any set of cut-outs, gets no write, and its order registers are not read. The site runs in shadow mode with `plc_defect`.
Refusing its samples too was rejected: a renamed site would log nothing until its PLC is tested again.

**Test.** `ConfigMarkTest.AnotherSitesPlcGetsNoWriteAndOneWithOtherCutOutsTakesLockouts`.

**Cost.** A renamed site takes no lockout until `--test-plc`.

**One PLC for two sites.** `commission` and `apply` now refuse two sites with one endpoint, unit and control block, if they share a machine or the PLC is in the network of either (its /16, or /24 for 192.x).
Refusing every repeated address was rejected: sites with a network each may all use 192.168.0.10. There the stamp decides, since the second test replaces the first site's.
`test_two_sites_cannot_share_the_control_block_of_one_plc` failed before.

**What is left.** An untested PLC cannot be told from the site's own; see also [stamp-collision](stamp-collision.md). The other PLC's readings are still logged as this site's.
