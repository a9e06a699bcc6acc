# A `superseded` lockout latched

**Found by** a tester (CR9). An interrupted lockout at a cut-off historian was closed after the partition, latched 19 to 94 s later, and ended another operator's override.

**Cause.** Only that historian knew what had replaced it. It had the gateways copy the lockout before that fact, and its peer sent it.

**Fix.** [A lockout's copy follows or contains its successor](orders-with-different-views.md). It is `superseded` only when its successors have copies and no historian chose otherwise.
An unconfirmed lockout whose author has locked out through a peer since is not sent at all.

**Test.** `FaultSearch.PartitionsFrom*`, by the rule "was executed after a final state that denies it".
