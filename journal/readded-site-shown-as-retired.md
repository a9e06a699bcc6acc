# A site that was added again counted as retired

**Found by.** The independent test of the operator's tools.

**How it showed.** Until a record of its new epoch arrived, it raised no alarm and was not in `missing_sites`. After a restore, its old total showed as complete.

**Cause.** The `final` record of its removal still closed its log.

**Fix.** `apply` marks a joining site with `is_log_open` in the historian's configuration, until its next removal has delivered its log. No restore can lose that.

**Test.** `test_a_site_that_is_added_again_is_awaited_until_its_next_removal` and `test_a_gap_ends_the_log_of_a_site_that_is_revoked_after_its_return`.
