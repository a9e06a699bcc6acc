# `apply --offline` removes a historian although the kept store is older (VS3)

**Status.** Open.

**Found by** a tester of the fix in [removed-historian](removed-historian.md). It is no regression: the fix of LS3 is incomplete.

**Promises.** DUR3, HIS3.

**How it shows.** The first historian stops 19 minutes before the rest, and R6's disk is replaced. `apply --offline` can open both stores, and removes the second without a warning. About 29 final records, with a spill, are in no remaining store.

**Cause.** `apply.cpp` reads only the kept store's `is_catching_up`, which is as old as that store. It compares neither heartbeats nor keys.

**Script.** `tests/known_bugs/scripts/offline_removal_accepts_stale_store.py`
