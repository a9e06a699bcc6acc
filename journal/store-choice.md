# Readers kept the store of a historian that missed a spill (TL1, TL2)

**Found by** a tester. With one historian cut off from one gateway, both `watch` processes kept its store, and showed no `spill` for 900 s. With its clock 10 s ahead, they kept it even when it was cut off from every site.

**Cause.** Stale statuses counted only above a tenth of the sites. A heartbeat 4 s behind another's counted as a stopped historian, and outranked all else, although the two are on different clocks. So were the times of the statuses.

**Fix.** Statuses are compared by the site's own date. Any site that one store finds unreachable, and from which another has heard since, counts against the first. Between running historians the heartbeat only breaks a tie.
The comparison of heartbeats had served commands that read each store once. If the heartbeats differ, these now wait until both stores have advanced, or 4 s.

A lower share than a tenth was rejected: a lost status would move readers to and fro.

**Tests.** `StoreSelectorTest.AClockThatIsAheadDoesNotOutrankAStoresHealth` and `StoreSelectorTest.AReaderLeavesAStoreThatHasLostOneSiteWhichAnotherHears`.

**Cost.** A command that can open a stopped historian's store starts 4 s later.

**Left open.** If each historian misses another district, a reader sees only one store.
