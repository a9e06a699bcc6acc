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

## Three attempts that were not kept

### MP6: booking the counter's step across a boot

The view `rain` is part of the schema, so the attempt was in `RainReader::read_rain`, which feeds returns and replays.
It booked a rise of the raw counter between two boots as late rain, if the earlier reading was above 0 and the rise was within the logger's limit of 10 mm a minute.
Both builds reported on the same stores, from the pilot's real programs with `tip_mm = 0.1`, one run each. The figures are the mm that the event adds to `daily_rain.csv`.

| event | true | now | attempt |
| --- | ---: | ---: | ---: |
| 60 tips in an outage of 10 minutes | 6 | 0 | 6 |
| the counter restarts in the outage and reaches 20 | 2 | 0 | 0 |
| the counter goes from 500 to 900 in the outage, as with a replaced PLC | 0 | 0 | **40** |
| `apply` corrects `tip_mm` to 0.2 at a count of 500 | 0 | 0 | 0 |
| the same at a count of 80 | 0 | 0 | **8** |

The first and third events give records of the same form, and neither a boot nor a rain record names the counter or its scale.
Today's figure is a lower bound, as documented. The attempt's is not, and false rain would class a dry-weather spill as wet.

### R3: counting every flow in a simulated run

`kMinCountedFlowLps` was set to 0. The figures are the sums of `count_12_24` under `passive`.

| run | native, 1 L/s | native, 0 | EPA SWMM, 1 L/s | EPA SWMM, 0 |
| --- | ---: | ---: | ---: | ---: |
| Astlingen's storm | 11 | 11 | 11 | 11 |
| Astlingen, 2,190 h | 24 | 24 | 20 | 22 |
| Hoboken, 72 h | 9 | 10 | not finished | not finished |
| Hoboken, 240 h | 37 | 38 | not run | not run |
| Bellinge, 24 h | 11 | 12 | not finished | not finished |
| Bellinge, 240 h | 11 | 30 | not run | not run |

On Astlingen the two plants agree better without the threshold, and on Hoboken it hides one count.
On Bellinge, the two outlets that `check` calls clean water go from 2 to 11 each: they count daily after one storm, at means of 0.5 and 0.12 L/s while they flow after the first day.
Whether SWMM has those flows too was not measured, so "numerical" above is unconfirmed. With those two outlets in `other_outfalls`, the other five would count 8 instead of 7.
Of 176 tests of meters, spills and periods, three fail: the expected failure, `ASlowMetersFlowCountsFromOneLitrePerSecond` and `ATrickleDoesNotCountAcrossARestart`. The last two pin the threshold.
The removal is feasible, but it changes a released output that `harm` also judges, and `harm` was not measured. So the threshold stays.

### MP3: merging two sites' readings by time

`list_boots_in_order` split each boot of the new site at the times at which the old site boots. The histories are those of `log_random_history`.

| histories | count | checkpoint and whole replay differ, now | with the split | totals that the split lowers | raises |
| --- | ---: | ---: | ---: | ---: | ---: |
| as in the suite | 80 | 6 | 0 | 7 | 4 |
| five times the boots, clocks 0 or 20 h apart, no faults of the meter | 110 | 0 | 0 | 11 | 4 |
| the same with faults | 106 | 1 | 1 | 9 | 5 |

No total exceeded the water. But without any fault of the meter, the split took 977 litres of true water out of 11 totals and added 142 to 4, and seed 54 of the last row still differs.
A likely cause, not confirmed, is that each split adds a handover, whose water is suspect (MP4). A fix would have to solve MP4 as well.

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
