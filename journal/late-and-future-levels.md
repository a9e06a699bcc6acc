# The copy between historians missed late levels, and those of a wrong clock (LS3, WB1)

**Found by** a reading of [the proof before a removal](proof-before-a-removal.md), and by a tester. With the second historian's clock 2 h ahead, `apply` removed it with exit status 0, and the kept store had 6 of the 138 levels of its outage.
A level that arrived over 30 minutes after its date was never copied, nor was any level of a historian whose clock was that far behind.

**Cause.** The historian that copied chose the periods by its own clock: up to the present, and again up to 30 minutes before it. Only the other store knows which dates it still gains.

| option | verdict |
| --- | --- |
| Compare digests of each hour | Not built. Thinning makes equal histories differ, and the present hour always does. |
| Number the levels in the order of arrival | Not built. A second index on the largest table. |
| Read all levels again at a removal | Not built. It takes minutes, and does nothing for the replacement of a disk. |
| The store that answers names its horizon (chosen) | One column, and one row for each backlog. |

**Fix.** A store promises that it gains no level before its horizon, which follows its clock by 30 minutes. If it has to store one, the same transaction moves the horizon back and changes `restore_id`, as a restore does.
`earliest_horizons` tells a peer how far to return from the id that it knew, however many changes it has missed. The first pass after a peer's boot has no upper bound. That pass is the proof for a removal, so the proof now depends on no clock.

**Tests.** `PeerCopyTest.ALevelIsCopiedHoweverLateItArrives`, `ALevelIsCopiedWhateverThePeersClockShows` and `TheCopyThatAllowsARemovalHasTheLevelsOfAClockThatWasAhead` were seen to fail without the fix.
The tester's script then had 137 of 137 levels.

**Cost.** Schema 8. A summary has 25 more bytes. A backlog that is older than 30 minutes makes the peers read its period again, at most once for each 30 minutes of its length or its age.

## A level that arrives out of order has one copy for 30 minutes

**Found by** a tester of the operator's tools, once in four runs: two levels that only one historian had were lost with its store after 10 minutes.
It is reproduced by `PeerCopyTest.KnownBugALevelThatArrivesOutOfOrderIsCopiedAfterHalfAnHour`.

**Cause.** The cursor that follows the present has passed such a level, and the other one follows the horizon. It needs two faults, since the gateways send each status to every historian.

**Not fixed.** Three changes were built and measured in the fixture of `PeerCopyTest`, once each: SQLite, a round trip of 300 ms, and 30 levels a second, as from 2,400 sites in a storm.
Three levels reached one historian 20, 120 and 600 s after their dates. A dash means that the level was not copied within the run's 10 minutes. The last column is for 14 acknowledgements of alarms.

| change | copied after, s | both directions, kbit/s | acknowledgement copied after, mean and maximum, s |
| --- | --- | --- | --- |
| none | -, -, - | 22 | 3.8, 6.3 |
| one more cursor, 180 s behind the present | 169, 69, - | 31 | 6.0, 10.5 |
| three more, 30, 120 and 480 s behind | 16, 16, - | 51 | 9.5, 15.8 |
| rewind the first cursor to the horizon each minute | 48, 48, 48 | 3,120 | 5.3, 9.5 |

None was kept. More cursors miss the later levels, and lengthen each pass. An acknowledgement then has one copy for longer, and its loss needs only one fault. The rewind takes 140 times the traffic, in every storm, and still leaves a minute.

**Not built.** Numbering the levels by arrival need not change the schema, as was thought: a peer's boot restarts the copy at its horizon, so a list in memory would do.
It needs a new request between historians, and a rule for peers that lack it.
