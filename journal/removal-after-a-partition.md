# `apply` removed a historian whose history the other had missed in a partition (VS2)

**Found by** a tester of the fix in [removed-historian](removed-historian.md).

**How it showed.** The first historian was cut off for 19 minutes, and the second made R6's spill final. The second was stopped, R6's disk was replaced, and the partition ended.
`apply` removed the second with "Done.", and 38 final records were in no remaining store.

**Cause.** The kept historian reported that it needed no peer that it had copied once in that peer's boot, however long ago.

**Fix.** [A removal needs a proof](proof-before-a-removal.md). Here the stores are compared, and `apply` names `records`.

**Tests.** `test_an_offline_removal_compares_the_records` and `test_a_stopped_historian_with_the_only_copy_of_a_level_is_kept_until_it_runs` fail without the fix.
