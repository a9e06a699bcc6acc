# An override restarted a pump at its dry-run depth

**Found by.** The independent test of clients' records.

**How it showed.** After emptying its well, an overridden pump ran five times for 10 s in a quarter of an hour. Three starts were at a true depth under the limit.

**Cause.** The stop and the start had one threshold, which noise crosses.

**Fix.** The start needs a reading eight standard deviations of the noise higher.

**Tests.** `GuardTest.NoiseDoesNotRestartAnOverriddenPumpAtItsDryRunDepth`.

An overridden pump still cycles over that band, within its start limit.
