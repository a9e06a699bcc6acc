# A historian stayed `catching_up` with no site lacking

**Found by** an overloaded run of 2,400 sites; see [deployment-on-real-disks](deployment-on-real-disks.md). One historian had every record, and still had that phase. That run was not repeated, so this is a cause that gives the same symptom.

**How it showed.** With a round trip of 4 s between two historians and a new level each second, the phase had not ended after 180 s.

**Cause.** A range of rows ended only with an empty answer, and the range of the recent levels grew with the clock. So each answer had a level that was new. Every 60 s a pass also returned to its first table, which could starve the last.

**Fix.** A pass fixes the ends of its ranges at its start, and an answer says whether it has the range's last row. A pass returns to the first table only after 60 s in one table.
Fixed ends alone were not enough, since the range of future dates has none.

**Test.** `PeerCopyTest.APassEndsAlthoughEachSlowAnswerHasNewLevels`, seen to fail without the fix.
