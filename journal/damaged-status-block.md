# One flipped bit stopped the historian for good

**Status.** A flipped bit that leaves a plausible row is now found; see [row-checksums](row-checksums.md).

**Found by** the independent test of earlier leads. 25 of 200 single-bit flips in the table `statuses` made the historian exit at every
start, so no lockout could be given. `backup` called that store verified, and replaced an intact backup with one that did not restore.

**Cause.** The block had no checksum, and its decoder used `at()` and `std::get` on what it read. Those throw exceptions that are no
`std::runtime_error`, the only kind from which the server recovers.

**Fix.** Blocks of `statuses` and `status_history` have a checksum, in a column of their own, so that a flip in the block's header cannot make it
pass for an older format. The decoder validates each index and enumerator, for blocks of earlier releases. The sites of a damaged block are
`unknown`, and report again. The one fact in a block that no site repeats, the epoch of a retired site's final record, is read from its log.

Catching more exceptions was rejected: the historian would have retried the same block for ever.

The same mistake was in the readers of `sites`, `actuators`, `totalisers`, `orders` and `order_reports`, which use stored numbers as indices.
`table_checks` finds such rows. `backup` and `restore` refuse the file, and the historian sets an SQLite store aside as malformed. A flip that
leaves a valid value in those tables is still not found.

**Tests.** `tests/store/damage_test.cpp` flips every bit of a block in turn, with and without a checksum.

**The fix caused a bug.** Its independent test flipped a bit of one alarm action in the only backup, which then did not restore at all. One such row in the replaced store also
kept all its orders out of the merge. `restore` now merges first and deletes the damaged rows, with a warning; in the backup they need `--skip-damaged`.
`Backup.P2ADamagedAlarmActionCostsOnlyItself` shows it.
