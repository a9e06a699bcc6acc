# An incomplete move raised no alarm

**Found by.** A review of the move to another store.

**How it showed.** While the old store could not be read, the new one lacked its levels and alarm actions, and only the historian's log said so.

**Cause.** The server knew of the pending store, and the monitor of the alarms did not.

**Fix.** `missing_history` is active until the old store is copied or given up.

**Test.** `StoreMove.AnIncompleteMoveRaisesAnAlarmUntilItCompletes`.
