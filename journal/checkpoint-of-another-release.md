# An interrupted run of another release

**Found by** a test of upgrades. No checkpoint of 262807e resumed.

**Cause.** Two structs that a checkpoint stores as they lie in memory had grown.

**Fix.** `StateLayout::kShortElements` reads them. A resumed `passive` run equals an uninterrupted one.

**Failed attempt.** Runs under `mesh` then resumed too, but the audit said that P4 was broken in three of four cities. It has one manifest, so it judged the first
day's leases by the new release's shares. Any release that changes commissioning had that fault. Such a run is now refused, and keeps its checkpoint: its
result would be that of neither control law.

**Test.** `test_an_interrupted_run_of_a_release_resumes`, whose `mesh` case is an expected failure.
