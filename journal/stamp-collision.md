# A controller drove another site's PLC whose stamp agreed in 11 bits

**Found by** a tester (VC1), in the fix that keeps [the version in the PLC](version-in-the-plc.md). T1's address led to the PLC of S1469. T1 drove its gate and overwrote its stamp.

**Cause.** Any value in the 20 bits of the mark was accepted, and the mark of another deployment counted as no mark. So 11 bits identified the site.

**Fix.** Only the bare stamp, or a mark of this deployment, shows a tested PLC. A mark with a later version already stops control, so a foreign stamp must now agree in 19 bits and also decode to a version up to the site's own.

| option | why not |
| --- | --- |
| Refuse colliding names at commissioning | About 120 of the 780 actuator sites of `examples/lindmere` have a partner. |
| Write nothing to a PLC with another deployment's mark | After a new commissioning a site would take no lockout, and one without actuators has no test that clears the mark. |

**Tests.** `ConfigMarkTest.AStampThatDiffersOnlyInTheBitsOfTheMarkIsNeitherDrivenNorOverwritten` and `.AnotherDeploymentStartsAgainAfterATest`.

**Cost.** A new deployment needs `--test-plc` at each site whose file had changed in the old one.

## Lockouts

For the same pairs, a lockout sent through a wrong address still latched the other site's PLC, and was acknowledged. A stamp that decodes only as another deployment's mark now gets no *lock out* command.
It is still read and takes releases, because `--test-plc` needs a PLC without orders. So after a new commissioning, such a site's lockouts stay `pending` until its test.

`ConfigMarkTest.AStampThatDecodesAsAnotherDeploymentsMarkTakesReleasesAndNoLockout` failed without the change.

**What is left.** The register has 31 bits, of which the version takes 12. One pair of sites in 524,288 still cannot be told apart.
