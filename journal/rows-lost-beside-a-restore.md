# Levels and alarm actions were lost around a restore

**Found by.** The independent test of the operator's tools.

**How it showed.** A move of the store in the same stop as an upgrade merged nothing. An alarm action that `watch` confirmed during a restore stayed in the replaced store.

**Cause.** The historian knew its old store only from `historian.toml.last-store`, which release 262807e does not write. `watch` did not know of a restore.

**Fix.** `apply --offline` names the old store in the configuration, for a historian without that file. `restore` holds a lock, which `watch` checks before and after its commit.
The first version awaited that store even if it had never been used, under a lasting false alarm. It now counts only if it opens and is this deployment's.

**Tests.** `test_a_move_while_the_historian_is_stopped_keeps_the_levels_since_the_backup` and `Backup.AnAlarmActionIsRefusedDuringARestore`.
