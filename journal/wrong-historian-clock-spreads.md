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

**Left open.** A historian that has reached no peer since its start has only its own clock, like an only historian, and its peers later copy what it dated meanwhile (`KnownBugAWrongClockWithoutAPeerMisdatesLevelsInEveryStore`). A site with a wrong clock is not corrected by an outvoted historian, so its levels are stored under both dates.
