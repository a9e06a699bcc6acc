# Removing a site changed the replay of an earlier period (MT7)

**Found by** a tester of maintenance. After R6 was removed, a past shower's saving went from 234 to 199 m3, with no qualification. Removing a gauge's site dropped its rain too.

**Cause.** The replay matched the recorded sites with those of the last scenario, and silently dropped the others.

| option | verdict |
| --- | --- |
| refuse, or qualify | The default period is the whole history, so one removal would spoil every later replay. |
| keep each applied scenario, and choose the period's | A period with a removal and an addition has none, and a later calibration would be ignored. |
| add the period's sites to the scenario (chosen) | It also serves `--scenario`. Each site's limit and mode come from its retired file. |

A site counts if it has a level, rain or a driven actuator in the period. If the model itself has lost the node or the link, nothing can be simulated there, and `missing_assets` says so.
A removed actuator's own `[limits.ASSET]` table is gone with it, so it gets the scenario's default limits.

**Tests.** `test_a_later_removal_of_a_site_changes_no_saving`, which got 511 and 964 m3 for 1,007 before the fix, and `test_a_driven_gate_that_the_model_lacks_qualifies_the_saving`. The tester's script passes.

## The wording of a shadow replay (PG9, PG15)

A replay of a shadow pilot said that "control was interrupted" and "still holds" water. Only a site in control now has an interruption, and the water "would" be held.
A period that ends early can understate the saving as well, so the text names both directions. The table of outfalls gives the spill that control adds.
`test_a_replay_of_a_shadow_period_claims_no_control` failed before. The table's text has no test.

## Two finds of the tester of these fixes

- **YS2, a regression.** A removed site's old limit can lie above the rim of a corrected model, and the replay then refused a line that `sites.csv` does not have. The limit is now capped at the rim. The test is `test_a_removed_sites_limit_may_lie_above...`.
- **YS5, an old bug.** A gate that was released at a high level stayed shut in the replay, which credited control with 183 m3 for 0. We infer that the float had given it to the hardware during the lockout, so that the site had nothing to return.
  A driven actuator gets a command soon after a release, so one that gets none within a minute now follows the model. The test is `test_a_gate_that_is_released_at_a_high_level...`.

Both tests fail without their fix.
