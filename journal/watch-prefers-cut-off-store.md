# `watch` preferred a store that hears no site to one that is catching up (XC5)

**Found by** a tester. The first historian was cut off, and the second had a new disk. A `watch` that opens both stores showed every site as down, and never showed a spill that the second store had.

**Cause.** All readers ranked `catching_up` as worse than being cut off.

**Fix.** `watch` ranks them the other way. `report`, `export` and `backup` keep the old order, since the store that is cut off has the history that they need.

**Test.** `StoreSelectorTest.OnlyALiveReaderLeavesAStoreThatIsCutOffForOneThatIsCatchingUp`. It needs the new parameter, so only the tester's script was run without the fix, by the tester. It now passes.
