# Another site's PLC acknowledged a lockout

**Found by** a tester (TC3). With swapped addresses, `lockout G1` was acknowledged while G1 was free and G9 was latched.

**Cause.** Another site's test stamp counted as "untested", and an untested PLC takes lockouts.

**Fix.** Stamps are odd, and a new program has 0. A PLC with an odd stamp that is not this site's, with any set of cut-outs, gets no write, and its order registers are not read. The site runs in shadow mode with `plc_defect`.
Refusing its samples too was rejected: a renamed site would log nothing until its PLC is tested again.

**Test.** `ConfigMarkTest.AnotherSitesPlcGetsNoWriteAndOneWithOtherCutOutsTakesLockouts`.

**Cost.** A renamed site takes no lockout until `--test-plc`.

**One PLC for two sites.** `commission` and `apply` refuse two sites on one machine with one endpoint, unit and control block (`test_two_sites_cannot_share_the_control_block_of_one_plc`, which failed before).
On different machines the stamp decides, since the second test replaces the first site's.

The first version also refused them if the PLC was in the /16 of either site (/24 for 192.x). A tester saw by reading that no file has a netmask: sites at 10.20.0.x with a local network each, and a PLC at 10.20.1.1 in each, could run no `apply`, although the releases accept them.
That guess now gives only a warning. Exempting installed sites would still refuse a valid `commission`, and a setting to permit it would be a new feature. The cost is that one routed PLC for two machines is again stopped only by the stamp.
`test_sites_with_a_network_each_may_have_one_plc_address` failed before. It replaces the step of the other test that required the refusal.

**What is left.** An untested PLC cannot be told from the site's own; see also [stamp-collision](stamp-collision.md). The other PLC's readings are still logged as this site's.
