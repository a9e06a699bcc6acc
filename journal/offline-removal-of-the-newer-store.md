# `apply --offline` removed a historian although the kept store was older (VS3)

**Found by** a tester of the fix in [removed-historian](removed-historian.md).

**How it showed.** The first historian stopped 19 minutes before the rest, and R6's disk was replaced. `apply --offline` could open both stores, and removed the second without a warning.
About 29 final records, with a spill, were in no remaining store.

**Cause.** `apply` read only the kept store's `is_catching_up`, which is as old as that store. If it could open neither store, it only warned.

**Fix.** [A removal needs a proof](proof-before-a-removal.md): the stores' record keys and rows are compared, and a store on another machine is a refusal.

**Tests.** `test_an_offline_removal_compares_the_records` and `test_an_offline_removal_needs_both_stores_on_this_machine` fail without the fix.
