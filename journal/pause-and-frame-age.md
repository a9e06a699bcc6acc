# A pause between two clock readings was missing from a frame's age

**Found by** a tester (SF5), who aimed a pause of 90 s at each clock reading in turn. One led to a `mesh` command on a sample of 90 to 96 s.

**Cause.** The radio read the age, and the site loop read the time to subtract it from afterwards. Backhaul messages had the same order.

**Fix.** The loop reads the time first, so a pause in between makes the input seem older.

**Test.** `FrameAgeTest.APauseAfterTheRadioHasReadTheAgeCounts`. It costs nothing.
