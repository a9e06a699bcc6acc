# Reproducers that failed in their set-up

Of 126 scripts for fixed bugs, 28 stopped before their trigger, so they proved nothing. At 839d36b five did.

## Causes

| scripts | what they assumed | change to the copy |
| --- | --- | --- |
| 20 | control block version 1, whose site now runs in shadow mode | their PLC runs `plc_program.py`, with the stamp of `--test-plc` |
| 5 | that a river's meter may rise far below the crest, which is now [unknown](../docs/meters.md#checks-against-the-level) | the level first rises to 0.1 m below the crest |
| 1 | that an unconfirmed override ends as `expired` | `unknown` is accepted, as in `release_of_expired_override` |
| 2 | the programs of 12c0ac0 | none |

Many also import `Plc(gate_count)` or the offsets of version 1 from `examples/pilot/plcs.py`. That is no break for users: the released
docs only run that file as a program, and name it as a reference.

## Results

The copies ran on 6e89f0a5. A pump's cut-out was fitted but never acted, so that the controller and the watchdog alone had to stop it.
The copies were not run on the commits that had the bugs, which know no version 2, so a pass shows only that the script's own check holds.

These 22 pass:

| directory | scripts |
| --- | --- |
| `leads` | `slow_disk_runs_pump_dry` (55 s dry, of 120 allowed), `slow_plc_runs_pumps_dry` (25 s, of 90) |
| `log` | `rotation_then_removal_loses_commands` |
| `operator` | `go_live_reuses_epoch`, `moved_meter_doubles_spill`, `removal_behind_revoked_relay`, `restore_accepts_other_deployment` |
| `orders` | `clock_step_back_hides_override`, `effective_override_shown_without_effect`, `left_to_model_never_returned`, `override_in_force_after_plc_failure`, `release_of_expired_override`, `shadow_mode_hides_latch`, `superseded_override_is_sent` |
| `plc` | `alternating_invalid_level`, `false_hardware_trip`, `learned_gap_expires_commands`, `lockout_logged_unlocked_in_shadow`, `stale_command_after_plc_restart`, `starts_after_plc_power_cycle`, `write_without_control_block` |
| `record` | `expired_override_takes_effect` |

`restore_writes_unused_store` passed 3 of 4 runs, and 3 of 3 on 839d36b. It failed on a machine with a load of 190, where the historian lacked 19 of the
backup's 112 levels. Its passes are luck: `restore` still writes a file that the installed historian does not read
([relative-store-path.md](relative-store-path.md)), and the sites happen to send those 800 s of levels again.

These tests cover the five scripts of 839d36b, and those that still have no verdict:

| reproducer | copy | tests |
| --- | --- | --- |
| `restore_writes_unused_store` | see above | `test_a_file_that_the_installed_historian_does_not_use_is_not_backed_up_or_reported`, for the later backup; it does not restore |
| `go_live_reuses_epoch` | passes | `test_p2_a_new_controller_that_goes_live_does_not_repeat_the_epoch_of_shadow_mode` |
| `restore_accepts_other_deployment` | passes | `Backup.P2TheHistoryOfAnotherDeploymentOfTheSameCityIsRefused` |
| `ring_not_resized_by_apply` | gets 25 of the 100 commands that it needs. `apply` does raise `record_capacity` from 2,130 to 140,370 | `ConfigurationTest.P2ARingGrowsWithItsSiteAndNeverShrinks`, `StateDirectory.P2ARingThatGrowsAfterItsWrapHasTheNewSlotsFree` |
| `ring_resend_delays_lockout` | does not log its 100,000 records in time | `Resend.SkipsWhatTheHistorianHasReadFromAReplica`: after the store's loss, a new record does not wait behind 150,000 old ones |
| `old_release_clears_site_latch` | cannot be set up, since no release clears a local latch | `SiteLatch.P1AnOldReleaseEndsNoNewLatch`, `SiteLatch.P1NoOperatorRemovesALocalLatch` |
| `restore_revives_released_orders` | not run | `Release12c0ac0.EveryLockoutWithNoReleaseAfterItStaysAndNoOther` and `Backup.P2ARestoreKeepsWhatTheStoreHasGainedSince` each cover a half. None restores a store of 12c0ac0 onto a later one that has the releases |
| `upgrade_drops_override` | not run | None. An upgraded site with a version 1 PLC runs in shadow mode, as the changelog says, so it obeys no override |
