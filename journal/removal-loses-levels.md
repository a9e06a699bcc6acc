# `apply` removes a stopped historian that has the only levels of the other's downtime (VS5)

**Status.** Open.

**Found by** a tester of the fix in [removed-historian](removed-historian.md). It is no regression: the fix of LS3 is incomplete.

**Promises.** HIS4.

**How it shows.** The first historian is down for 20 minutes, and the second is stopped before it returns. `apply` removes the second without a warning, and 60 to 120 of about 175 levels are gone. No disk is lost.

**Cause.** In `peer_copier.cpp`, a peer that has never answered in this boot is not needed, although `has_copy` is false. [complete-by-timeout](complete-by-timeout.md) leaves that case open, but a removal is irreversible.

**Script.** `tests/known_bugs/scripts/removal_of_stopped_historian_loses_levels.py`
