# Known issues that had no test

**Found by** a reading of the README's list. Each was run again, at aaf836dc. No test needs a model from outside the repository.

| id | what was run | result |
| --- | --- | --- |
| CT18, Gamma | `gamma.inp` of the public pystorms repository, bare, for its own 156 h, under `local` and `mesh` | **Not reproducible.** At the defaults no gate moves, and 24,243 m3 flood, as under `passive`. With unrestricted storage `mesh` floods 11,813 m3. All four runs have no harm, and keep P4. The variant with added gates was not kept. |
| CT18, Greenville | Nothing | **Not run.** The model was not kept, and its repository is too large to fetch here. |
| CT19 | 400 small cities with random sizes. A tank's main gate feeds a second tank, and its other gate a branch, the inlet or a second plant. Half have unrestricted storage. | **Not reproducible.** None has harm. Two add spill: 4 m3 to 50, and 9 m3 to 1,895. The nine cities of [the first find](gates-into-different-nodes.md) were not kept. |
| PF3 | The inlet's level wakes the mesh, and a site's only gauge is 8, 11 or 12 hops away. 40 radio seeds each. | **Open, and traced; see below.** `test_a_late_first_map_after_a_rest_is_no_violation` |
| OR14 | A store with 10,000 orders that have ended | **Open.** An opening reads their 1 MB twice. [The repairs that were rejected](five-years-of-history.md) still stand. `SqliteHistory.KnownBugAnOpeningReadsEveryOrderThatHasEnded` counts bytes, and times nothing. |
| LH9 | See [losses-without-a-copy](losses-without-a-copy.md). | **No fix.** Both halves have an expected failure. |
| KL10 | The code was read. | **Obsolete.** A cluster's datagrams use the links of a deployment, whose stamps name the receiver's random boot id. The shared clock has no part in that. `LinkEndpointTest.RejectsAReplayAfterEitherEndRebootsAndRecovers` covers it. |
| KL7, KL8 | Nothing | **No fix.** Modbus has no authentication, and a PLC cannot tell its own controller from a stolen one. A test would only restate the protocol. |
| LH11 | A boot with a fast clock, of which no status arrived | **Open.** `corrected_time_ms` has the wrong date: `RainView.KnownBugABootWithoutAStatusKeepsItsWrongDate`. A report's estimate needs the dates of all the site's boots, which a view would compute for each row. The fixed ages of thinning are documented behaviour. |
| TC3 | A PLC with another site's stamp, and one with none | **No fix without a new feature,** an identity in the PLC. A renamed site has the first, and must still log its spills. A replaced PLC has the second, and must take lockouts. `ConfigMarkTest.KnownBugTheReadingsOfAnotherSitesPlcAreAccepted`, `KnownBugAnUntestedPlcOfAnotherSiteTakesALockout` |

## A waking site's late first map (PF3)

The first guess was that any far gauge would show it. It does not if a near gauge covers the site too, or if the far one wakes the mesh, since its level then travels with the wake.
It needs a round trip: the wake goes to the gauge, and the level comes back.

| radio | 8 hops | 11 hops | 12 hops |
| --- | ---: | ---: | ---: |
| the defaults | 0 of 40 | 0 of 40 | 0 of 40 |
| 40% loss in bursts of 5 s, and 5 s a hop | 0 of 40 | 4 of 40 | 7 of 40 |

The site does what the manual says. It logs `expired` after 4 minutes, and stays handed over for 30 to 50 s more in the two runs that were read.
The audit allows 3 s a hop for repeats, whatever the loss, and so calls that handover needless. A larger allowance would only be a wider exemption: the evidence has no frames by which to decide.
