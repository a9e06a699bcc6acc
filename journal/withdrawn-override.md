# The release of a pending override ended an earlier one

**Found by.** The independent test of the record of orders.

**How it showed.** While a site was down, one author gave an override and released it. On the site's return, that release ended the
override of another author. `release --order` also ended the same author's earlier one.

**Cause.** The released override stayed the successor of the one in force, so the release was sent with that one as its target.

**Fix.** A released override that is not known to have arrived replaces nothing, except its author's overrides under a release by name.
A release by id has the setting 1, a field that rows, copies and logs have, so stored releases keep their meaning. The repeats of a release
by name no longer name a pending override, which after a disk loss would have made it a release by id.

**A bug of the first fix.** The same test saw the earlier override listed "in force" again, while the released one had arrived unreported.
It is now "ending" until that release is acknowledged.

**Cost.** A release by name of a pending override exits 1 if the historian loses it with its disk.

**Tests.** `WithdrawnOverride.*`, and `AReleaseOfPendingOverridesSpares*` and `AnOverrideIsEndingWhile*` in `OvertakenOrders`.
