# The release of a pending override ended another author's

**Found by.** The independent test of the record of orders.

**How it showed.** While a site was down, one author gave an override and released it. On the site's return, that release ended the
override of another author.

**Cause.** The released override stayed the successor of the one in force, so the release was sent with that one as its target.

**Fix.** A released override that is not known to have arrived replaces only its own author's overrides.

**Still open.** A release by name relies on that replacement, so `release --order` ends the author's earlier override too:
`KnownOrderIssues.AReleaseOfAPendingOverrideSparesItsAuthorsEarlierOne`.

**Test.** `OvertakenOrders.AReleaseOfPendingOverridesSparesAnotherAuthorsOverride`.
