# A silent branch's flow was granted again behind a relay

**Found by** the test of the [handover](fallback-floods-streets.md), whose bound for relays had to be 2.45 shares where 2 were free.

## Cause

A grantor withholds what a silent branch of its own releases. A relay can only report that flow as a least demand. When the least demands did not fit, each got the same part,
so another branch was granted flow that the silent one went on using.

## Fix

Least demands are met in three steps: up to the shares, then as far as they already flow, then in proportion. The report has both figures, so no frame changes.

The first attempt had no step for the shares. A borrower's flow then kept its loan for good, and a lender never got its share back.

## Tests

`LoanP4.TheUncontrolledFlowOfASilentBranchIsNotLent` has one bound for 0, 1 and 3 relays. [The cost](drowned-gate-runoff.md#tests-and-cost) is nil.
