# Correcting a meter disabled a running dashboard

**Found by.** The independent test of the operator's tools.

**How it showed.** After the `apply` of a new `scale`, `watch` showed no site, order or alarm until its restart.

**Cause.** A correction appends a totaliser, and `watch` refused any change of the catalogue.

**Fix.** It resolves appended totalisers by the name of their node. Only a node that its model lacks needs a restart.

**Test.** `DashboardTest.FollowsATotaliserThatIsAppendedAfterItsStart`.
