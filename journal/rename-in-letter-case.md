# An outfall that was renamed in letter case had two totals

**Found by** the independent test of the field.

**How it showed.** After `RIVER` became `River`, `/api/state` had two entries for one node, of 12 and 6 m3.

**Cause.** The model ignores letter case, and the planner and the historian's totals did not.

**Fix.** `apply` keeps the installed spelling of a totaliser or an actuator. The historian groups totalisers in any letter case, for deployments that have both spellings already.

**Test.** `test_a_rename_in_letter_case_alone_changes_no_site` and `MovedMeter.TwoSpellingsOfANodeHaveOneTotal`.
