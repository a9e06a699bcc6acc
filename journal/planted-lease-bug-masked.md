# An invariant hid a planted bug from the audit

**Found by** the sanitized test run, in which `PlantedBug.free_flow_at_lease_end` first failed at seed 165 of its 200. Any change of the law could have
moved that seed out of the range.

**Cause.** The grantor's own invariant stopped nearly every run before the audit, whose sensitivity the test is meant to show.

**Fix.** The planted bug skips that invariant. The audit now reports a broken P4 in each of seeds 1 to 12. The test's seeds and expected text are unchanged.
