# One historian's wrong clock spread to every store and report (XT1, XT2)

**Found by** a tester. The second historian's clock was 15 minutes ahead, and all others were right. The first store had each status twice, 900 s apart, so its `export` showed a high level in dry weather.
With 2 h, `report` chose the wrong historian's store, and dated a spill 2 h late.

**Cause.** Each historian corrects the sites' dates by its own clock. A wrong one corrected every site, and its peers copied the levels and the leads. Between two healthy stores, readers took the later heartbeat.

| option | verdict |
| --- | --- |
| Store the site's own date with each level, as its identity | Not built. It changes the largest table, its checksum and its salvage, and needs a second index. The levels of an outage would still be misdated. |
| Shift the copied levels by the difference of the two clocks | Not built. The difference is known only for the present. |
| Trust the majority of the sites, also with one historian | Not built. After a power cut, most sites can boot with the same wrong date. |
| Let the sites choose between the historians' clocks (chosen) | No format changes. |

**Fix.** Each summary gives the peer's time, and each stamp a site's. While more sites agree with a peer's clock than with its own, a historian keeps the sites' dates and measures no lead; see `ClockVote`.
Readers avoid a store with which fewer than half as many sites agree as with another.

**Tests.** `PeerCopyTest.AHistorianWithAWrongClockMisdatesNoLevelAndMeasuresNoLead` and `StoreSelectorTest.AReaderPrefersTheClockWithWhichTheSitesAgree`, seen to fail without the fix.

**A regression (YS1), and a gap (YS3).** A tester cut the power of the sites and of one historian, whose clocks then resumed 900 s behind. They outvoted the right historian, and `report` was 890 s early. One site could also win 1 to 0.
Now a site also votes for a historian that has measured its error, or that saw its clock change across its boot, and readers count such sites too. Most sites must have voted. Until then a historian whose peer differs corrects nothing,
which ends the false levels in the first seconds of a clock that is behind. After a step of its clock, it assumes that the peers differ by that step until they answer.
The tests are `SitesThatBootWithAPeersWrongClockOutvoteNoRightHistorian` and `AClockThatIsSetBackMisdatesNoLevelBeforeThePeerAndTheSitesAnswer`. They were not run without the fix. Two of the tester's three scripts failed here without it, and all three pass with it.
The third script then still failed in one of three runs: statuses that a gateway had kept were committed before the peer's first answer. A level whose date needs a correction now waits for that answer, for at most 15 s after a start
(`AStartWithASlowClockMisdatesNoLevelThatPrecedesThePeersAnswer`, not run without the fix).

**Left open.** If a historian returns with a wrong clock and most sites have booted meanwhile, nothing shows whose clock moved, so it trusts its own. A historian that has reached no peer since its start has only its own clock, like an only historian, and its peers later copy what it dated meanwhile (`KnownBugAWrongClockWithoutAPeerMisdatesLevelsInEveryStore`). A site with a wrong clock is not corrected by an outvoted historian, so its levels are stored under both dates.
