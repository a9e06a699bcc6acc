# `apply` removes a historian whose history the other missed in a partition (VS2)

**Status.** Open.

**Found by** a tester of the fix in [removed-historian](removed-historian.md). It is no regression: the fix of LS3 is incomplete.

**Promises.** DUR3, HIS3.

**How it shows.** The first historian is cut off for 19 minutes, and the second makes R6's spill final. The second is stopped, R6's disk is replaced, and the partition ends. `apply` removes the second with "Done.",
and 38 final records are in no remaining store. With SIGSTOP or a restart in place of the partition, `apply` refuses.

**Cause.** `has_copy` in `peer_copier.cpp` means "copied once in that peer's boot", however long ago. `catch_up.cpp` ignores a gap of a site that had already caught up, so `awaited_peer_bits` stays 0.

**Script.** `tests/known_bugs/scripts/removal_after_partition_loses_records.py`
