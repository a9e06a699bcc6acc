# The release of a withdrawn override was refused

**Found by** the search, in the `--orders` seeds 475004535 (OR7) and 63000378 (FD2).

**Cause.** Both are one case. An override waited behind the release of a lockout, and a local latch that was reported late withdrew it. Its command was still answered `pending`, since the site had not refused it yet.
Its author's release was then refused with "has no lockout or override", because the lockout was still listed. The checker was right that the two answers disagree.

**Fix.** Such an override counts as a target of its author's release, if there is no other.

**Tests.** `FaultSearch.OrderModelRegression475004535` and `63000378`.
