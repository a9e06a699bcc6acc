# Five reproducers that failed in their set-up

At 839d36b five scripts for fixed bugs stopped before their trigger, so they proved nothing.

Three moved a river's meter while the level was far below the crest. Such a step is now
[unknown](../docs/meters.md#a-meter-that-counts-without-a-spill), so they waited in vain for its volume. Copies that first raise the
level to 0.1 m below the crest ran to their end on 839d36b, and none showed its bug.

The other two were not repaired. `ring_not_resized_by_apply` requires 100 commands and got 44, although its output shows the fix:
`apply` raises `record_capacity` from 2,130 to 140,370. `ring_resend_delays_lockout` did not log its 100,000 records in time, on a loaded machine.

These tests cover the five bugs:

| reproducer | repaired copy | tests |
| --- | --- | --- |
| `restore_writes_unused_store` | passes | `test_a_file_that_the_installed_historian_does_not_use_is_not_backed_up_or_reported`, for the later backup; it does not restore |
| `go_live_reuses_epoch` | passes | `test_p2_a_new_controller_that_goes_live_does_not_repeat_the_epoch_of_shadow_mode` |
| `restore_accepts_other_deployment` | passes | `Backup.P2TheHistoryOfAnotherDeploymentOfTheSameCityIsRefused` |
| `ring_not_resized_by_apply` | none | `ConfigurationTest.P2ARingGrowsWithItsSiteAndNeverShrinks`, `StateDirectory.P2ARingThatGrowsAfterItsWrapHasTheNewSlotsFree` |
| `ring_resend_delays_lockout` | none | `Resend.SkipsWhatTheHistorianHasReadFromAReplica`: after the store's loss, a new record does not wait behind 150,000 old ones |
