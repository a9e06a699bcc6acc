# P4 broke under a river above an overflow's crest

**Found by** the independent test of clients, with no fault. Random fixed, tidal and series stages, with and without flap gates, at overflows and at the treatment outfall, then broke P4 in 13 of 750 storms.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| behind a flap gate, an overflow offered 533 L/s against 178 | a high river delays the trial's spill, so `raise_passive_depths` put the full depth above the crest, and that volume was offered | `max_offered_depth_m` keeps the crest. An older site file lacks it until `apply`, and is bounded by `max_depth_m` | `P4NoVolumeAboveACrestIsOfferedUnderAHighRiver` |
| without one, open gates passed 542 L/s on a holding of 221 | the trial has the mean tide, so backwater became the dry-weather depth. Under that depth the flow was read from the depth alone: 10 L/s | where the dry-weather flow cannot explain the lowest dry-weather depth, or that depth submerges the gate, the head loss counts at every depth | `P4OpenGatesAreMeteredUnderADryWeatherDepthOfBackwater`, `P4AThrottleThatIsSubmergedInDryWeatherIsMetered` |

**Failed attempt.** Comparing the highest dry-weather depth with the flow of the pumps upstream missed the backwater in 2 of 600 storms.

**Cost.** Noise across a gate in deep standing water reads as flow, so such a gate can move in dry weather.
