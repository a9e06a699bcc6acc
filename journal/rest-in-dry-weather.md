# The mesh rests in dry weather

## Problem

A dry day of Lindmere cost nearly as much as a storm: 6.7 million decisions and about 9 million frames, although sites under permits had handed over. Ten years in ten minutes on 32 cores
leaves 5 CPU seconds for a day. Sites without a permit never handed over, and moved gates for the runs of pumps. A prototype that paused the controllers from outside had bounded the gain, but was no protocol.

## Who decides

| option | verdict |
| --- | --- |
| The inlet declares rest, as it declares a storm | Not built. It needs a last message, which a burst loses; a second rule for islands; and a third for relays that have lost their parent. |
| Each subtree rests by itself | Not built. A branch at rest releases freely, so its grantor would have to lend less for it, which changes the lease rules. Rain is regional anyway. |
| A flooded rest time, with every site on its own timer | Chosen. It has no leader and no last message, and a lost frame is only repeated. To the leases a rest is a silence, which `spec/leases.pml` covers already. |

A site's boot wakes the mesh. If it only asked its neighbours, a city-wide power dip in a storm would leave every site at rest, and release the stored water.

A site with stale state from the inlet would have counted as an island at each wake, logged `fallback`, and reported a news age of days. So it stays at rest until new state arrives.
Resting is a state of the permit, and not a mode: statuses did not change, and the audit already checked a cause for each permit state.

## What wakes it

**Rain.** Any tip would wake the mesh for dew. I estimated that Lindmere's plant has spare capacity for 0.7 mm/h, so the gauge's bucket leaks 1 mm/h, and the levels catch the rest. No other leak was tried.
In the first 400 h of October 2014, with 34 mm, Lindmere was awake for 47.8 h in 22 wakes. Five wakes, in which gates throttled until within 15 minutes of the end, make up 39.5 h of that. So no rule for rain could save more than a sixth.

**Levels** took five attempts, all because of pumps. The cities are `standard/30/8309`, whose five dry variants added up to 164 gate moves, and `wide-well-on-a-dry-day`, which made 86.

| rule for a reach that pumps feed | result |
| --- | --- |
| above the dry range at once, or 0.2 m above the dry depth for 10 minutes | The 40-site test town woke four times on a dry day: a run raises a regulator for 15 minutes. |
| above the dry range only | 8309 added 12 to 80 moves in all five variants. Runs of several stations coincide, and once awake, control holds water and so keeps itself awake. |
| above it for twice the pulse's volume over the outlet, 15 to 45 minutes | Only the variant with gauges 0.2 m high moved gates, 9 times. |
| the same over the outlet's spare flow; and then only while the level is not falling | The same 9. My guess that the inlet woke early was wrong: it had been above its dry range for the whole 45 minutes. Both were removed. |
| 45 minutes, or a spill of 10 minutes | The wide well spills for 13 minutes in each run, and woke the mesh: 13 moves. |
| 45 minutes, or a spill that outlasts a run by 5 minutes | Shipped. The wide well makes 2 moves, both for the water that its model starts with. The 9 remain. |

The dry range can be 80% of a reach, so a site that holds water within it needs a cause of its own. Otherwise the mesh would rest, and release that water at once.

**Without gauges** a woken site took over before its estimate of the runoff had settled, which is its only warning of a cloudburst. Under unrestricted storage, 16 towns then added 1,006 m3 of flooding, against 933 when never at rest.
If every site with a flood flow and no rain map waits its 4 minutes, they add 250, and the saving in a moderate storm goes from 78.1% to 79.8%, which is within the scatter.
That wait is shipped only for sites that rain can revoke, whose gauges have failed. For the others it moves every pinned test of unrestricted storage, which there was no time to trace.
Under the final law the two figures are 971 and 993, so the first difference was scatter; the wait would still gain.
A second attempt (CT14) failed: such sites then take over 6 minutes after the rain begins, and `Rest.RainWakesEverySiteWithinFourMinutes...` allows 4. The evaluation suites passed with it.
`KnownBugAfterARestASiteWithoutAGaugeWaitsForItsRunoff` is the expected failure. An estimate that also runs at rest would need no wait.

**Before and after**, with `benchmarks/permits.py` on new cities, against ba184792:

| | saved, m3 | flooding added, m3 |
| --- | --: | --: |
| `months --seeds 780001-780012 --years 2016 2017 2019 --months 1`, on the second rule above | 46,248 for 45,777, of 64,975 | 0 for 0 |
| `extremes --seeds 780001-780005`, 30 years | 29,698 for 29,768 | 96 for 94, of 79,848 |
| the same, 100 years | 32,687 for 32,815 | 78 for 74, of 145,170 |

## What a resting site costs

Lindmere, frames in a steady dry hour, and in the second dry day:

| step | an hour | a day |
| --- | --: | --: |
| no control frames | 74,000 | 1.78 million |
| and a keepalive every 15 minutes, not every 4 | 25,600 | 0.62 million |

A keepalive costs 1.75 frames with its polls. At 4 minutes the keepalives alone exceed a tenth of the old total, so the price is that a crash shows after 19 minutes and not 8.
Keeping 4 minutes for the 900 sites that take part in control would have made about 0.9 million. Waiting for two missed keepalives before a poll costs more for the same delay: 2.16 frames against 1.66.

The first day has 1.35 million, because the historian's boot asks every site for fast statuses (335,000), each boot record gets a receipt 6 to 12 h later (300,000), and the run ends with a drain (85,000).

The level is evaluated every 30 s. The monitors count samples, so a repeat or a jump returns to 5 s at once, and their verdicts come at most 30 s later. `Controller::handle_sample` itself skips the other samples,
so the field program does what the simulator does, and the simulator's test that skipping changes no result still holds.

| full cycles on a dry day | count |
| --- | --: |
| 839d36b | 11.3 million |
| drift checks every 5 minutes; every 15 | 690,000; 230,000 |
| sites with a rain gauge, at every sample | 415,000 |
| statuses and logs, and zeros | 180,000 |

Against 839d36b at its defaults the second dry day has 3% of the frames and 24% of the time, or 18% of the user time; both pay 1.4 s of system time for writing the sites' disks out. The aim of a fifth is missed, and
for a run of one day, with its commissioning, by more: 30%. The 9 million above is 839d36b with a design storm of 40 mm/h.

What remains is flat. Of a dry day's profile the plant is about a third, the sweep over the sites 7%, the readings 7%, and no other function 3%. Not built, each for 4% or less: a reading every 60 s;
idle gauge sites, whose filter would need the skipped dry samples; a single due time for each partition.

## The fault search

`--showers` ran 770 new seeds over eleven mixes, 150 of them under the final law, of which none broke a promise or left a site at rest in the final rain. Eight did not load: seven for rain rows with gaps, and one for 99.9 mm/h, which the reader takes for a flag. Both are fixed in the generator.

## Tests that it moved

Wake frames shift every later draw of the radio, so tests that hold at one seed only can flip. Over 8 seeds, old and new agree for `old-town/60/10101/heavy` (no harm), for the step without permits (14.3 m3 each), and for the shower with a heavy spell (1,371 and 1,386 m3).

One change is systematic. In `standard/30/8301/small` the runs of a pump overflow three times a day, with or without control. A mesh that never rests trims each by about 3%; one at rest leaves them as they are, in another phase than `passive`.
That counts as added dry-weather overflow in 3 of 8 seeds, of 8 to 13 m3.
