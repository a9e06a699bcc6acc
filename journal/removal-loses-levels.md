# `apply` removed a stopped historian that had the only levels of the other's downtime (VS5)

**Found by** a tester of the fix in [removed-historian](removed-historian.md).

**How it showed.** The first historian was down for 20 minutes, and the second was stopped before it returned. `apply` removed the second without a warning, and 60 to 120 of about 175 levels were gone. No disk was lost.

**Cause.** A peer that had never answered in this boot counted as not needed, unless records were known to be missing. No site sends a level twice, so nothing shows that one is missing.

**Fix.** [A removal needs a proof](proof-before-a-removal.md). Here the stores are compared, and `apply` names `levels`.

**Test.** `test_a_stopped_historian_with_the_only_copy_of_a_level_is_kept_until_it_runs` fails without the fix.
