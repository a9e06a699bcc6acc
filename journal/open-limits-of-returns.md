# Open bugs of returns and alarms, and why they stay

All come from reviews of the manual and the journal.

## No reading can show them

| id | bug | why no fix exists | expected failure |
| --- | --- | --- | --- |
| MP1 | A reset that a spill makes up for in a restart gives an exact total that is too low. | Without a `reset_counter`, 5 m3, a reset and 25 m3 give the samples of 5 and 20 m3. Marking both would leave no volume across a restart exact, which P3 requires. | `KnownBugWithoutAResetCounterAResetThatASpillMakesUpForIsExact` |
| MP4 | Water between the readings of two sites is suspect. | A meter that was swapped or edited gives the same two readings. The total is marked as a lower bound. | `KnownBugWaterBetweenTheReadingsOfTwoSitesLeavesTheTotal` |
| MP5 | A gauge that drifts over the crest books a spill at an outfall without a meter. | A true rise gives the same samples, and there is no second instrument. | `KnownBugAGaugeThatDriftsOverTheCrestShowsASpill` |
| DB1 | A site that dies at rest shows as working for up to 19 minutes. | A resting site is silent for 15 minutes, as a dead one is. A shorter period is a trade against its radio's energy. | `ACrashAtRestShowsWithinEightMinutes` |
| DB4 | A loss burst shows as `down`. | While it lasts, a crash sends the same frames: none. | `ALossBurstShowsAsUnreachableUntilItEnds` pins it |

## Not fixed

| id | bug | what a fix needs | expected failure |
| --- | --- | --- | --- |
| MP3 | After a boot of a moved meter's old site, a replay from a checkpoint differs from a whole one. 1 of seeds 0 to 11 shows it, and no total exceeds the water. | Merging two sites' readings by time instead of by boot. | `KnownBugABootOfTheOldSiteAfterAMoveGivesOtherResultsThanWholeLogs` |
| MP3 | An overlap is booked twice if two clocks differ by over a day. | Measured leads in the ledger, which would then differ between stores. | `KnownBugAnOverlapIsBookedTwiceIfTheClocksDifferByOverADay` |
| MP6 | Rain in a controller's outage is not booked. It is marked: the coverage falls, and a spill's weather is unknown. | The gauge's identity in the log, or a corrected `tip_mm` books rain; see [rain-gauges](rain-gauges.md). That is a new feature. | the script `rain_in_outage_is_not_booked` |
| R3 | A simulated run counts a flow from 1 L/s. Its outputs state that threshold. | A plant's numerical trickles would otherwise count daily; see [left-to-gain](left-to-gain.md). | `KnownBugASimulatedRunDoesNotCountAFlowUnderOneLitrePerSecond` |
| PG4 | A return's page lists no mode for a site whose mode did not change in the period. It states nothing false. | An index of records by kind, or a search of each site's whole log. | none |

## Two scripts that CI skipped

Both exited 0 on the programs of 210266ca, which `make test` reports as a skip. The tests above replace them.

- `reset_in_outage_reads_as_exact` had an outage of 6 minutes. Since [undated-water](undated-water.md), any water in such an outage makes the return incomplete. The bug remains in a restart, and in the totals of the dashboard.
- `dead_resting_site_shows_as_working` killed its site too early. With a wait of 2,400 s instead of 1,200 it showed the bug again.

## MP7 and FL2: a second unknown volume in a test

Reproduced by stopping the controller at random for 0.1 to 1 s, which is 5 to 50 s at the test's speed: 5 of 12 runs had further unknown readings, all just after the meter's reset.
That is the documented rule, since a gap in the samples of a meter that has failed can hide a fall. So the product is right, and the test needs a controller that is never paused for that long.
Two guesses were wrong: a pause after the next spill, and records that were lost with the disk.

## DB6 and DB7

DB6 was not run again. By the code, the bridge reads each site's newest status once a second and publishes changes, which explains both kinds of "missing" level in [scada-bridge](scada-bridge.md); its corrected benchmark missed none of 7,512.
DB7 was not reproduced. By the code, a report's record counts come from a second connection, so they can include one more commit than its spills. They enter no figure of the return.
