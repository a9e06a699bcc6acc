# Replaying a deployment's rain

## The problem

A shadow pilot ended without a saving, and a site in control could not prove one: nobody knows what would have spilled. Users had to supply the rain, run `passive`, and subtract by hand.

## What stands for "with control"

| option | why, or why not |
| --- | --- |
| The metered spill | `passive` is modelled, so every error of the model would count as a saving. The meters are shown beside the model, and a mismatch qualifies the saving |
| **The logged commands, in open loop** | It covers faults, orders and changes of mode. At first it was rejected unbuilt, because a gate that follows the log cannot react to the model's error. See [below](#what-happened-and-not-what-should-have) |
| The controllers in closed loop, in their logged modes | The first choice, and still the answer for a shadow pilot. It credited control with what it would have saved without faults |

## Seeds

The pilot's own storm spills 3,766 to 3,996 m3 over eight seeds, which is more than the 5% within which a replay should meet a rehearsal. The replay therefore averages three seeds and shows their range. A
rehearsal is itself one draw, so the test needs a shower whose seeds agree. Showers of 6 to 9 mm of rain were no use: control saved nearly all of their spill.
The first choice, 16 mm/h for 40 minutes, spilled 9% more in 2 of 88 runs over seeds and times of day. With 12 mm/h for an hour, 84 runs agree within 0.1% at each time of day, so the test has about that.

| rehearsal | true spill, m3 | replay, m3 | lowest efficiency of 10 sites |
| --- | ---: | ---: | ---: |
| 16 mm/h for 40 minutes in control, at 100 times real time | 2,012 | 2,034 | 0.95 |
| 14 mm/h for an hour in shadow mode, at 200 times | 4,142 | 4,135 | 0.99 |

At a load of over 200 on 32 cores, two of seven rehearsals stalled: watchdogs took the gates back, and the plant spilled 7 and 8% more than the replay, which claimed the full saving.
A real outage would do the same, so the saving now follows the record.

## The time of day

A rehearsal used to start at the model's own start time, while its sites logged the real one. A replay has only the real one, and the pilot's sewage varies through the day: a shower spills 2,498 m3 at 03:00 and
2,667 m3 at 09:00, without control. A note from the rehearsal to the replay would have hidden that, and tested a path that no real deployment takes. The rehearsal's plant now follows the deployment's calendar.

## Wrong guesses

- Only sites with actuators log a mode. The first version took "no mode" for shadow mode, which would have put every owner without a gate out of control.
- A dry gauge logs on the hour, so every replay up to now would have had a gap in its rain. The time since its last record is dry if its site has since reported a working gauge and no backlog.
- Nash and Sutcliffe's efficiency alone would condemn every site whose level hardly moves, and every wet well. Hence the floor of 0.05 m, and the clipping at the first pump's start depth.

## What happened, and not what should have

Behind four stuck gates a replay claimed 1,060 m3 where control had saved 6. There were two designs. One turns each alarm into a fault of the closed loop. It needs a fault for each cause, and a stall
that trips no watchdog has no record. The other drops the controllers and plays the logged commands to the model's PLCs. It was built. The commands are durable and complete (P2), and their outcomes say which were applied.

One fact is not in the log: when a controller died. Its watchdog is taken to expire 60 s after its last record or status, which is up to 80 s early in a storm.

`tests/replay/test_faults.py` puts the store of a simulated run into a deployment, so the truth is known. Savings in m3, of 3,469 without control:

| in the pilot's shower | true | closed loop | open loop |
| --- | ---: | ---: | ---: |
| no fault | 1,007 | 1,006 | 1,010 |
| gates stuck open | 0 | 1,006 | 0 |
| gates stuck while throttled | 762 | 1,006 | 765 |
| PLCs or controllers dead from the peak | -2 | 1,006 | -1 |
| sensors dead for an hour | 744 | 1,006 | 747 |
| overrides for two hours | 611 | 1,006 | 613 |

Five real rehearsals had random subsets of their processes stopped for 0.2 to 4 s, which is up to 320 s of the storm, about every 8 s. They spilled 9 to 12% more than the closed loop, and the open loop met them within
-0.5 to +1.7%. So the tests' 5% no longer depends on a rehearsal without a stall.

The cost is under a wrong model. `generate --sites 100`, seeds 1 to 6, with 2 to 12 pumps; one storm each; the subcatchments' areas scaled for the replay:

| error of the saving | right model | 20% less runoff | 20% more |
| --- | ---: | ---: | ---: |
| open loop | -1 to +3% | -26 to -16% | +7 to +18% |
| closed loop | -9 to +3% | -10 to +2% | -20 to +13% |

The closed loop is the better one in cubic metres when the model has too little runoff. The open loop is the default because its error is bounded by that of the model, which the fit shows, and not by faults, which can take the whole saving.
`replay.json` has both. The feared drift of wells did not show: a pump is driven only while it holds water back, and the model's level switches still act.

## Tips are not bursts

With the right model the closed loop at first saved 33% too little in one town, and 9 to 23% in three more. The record has whole tips by the minute, so steady rain of 13 mm/h came back as minutes of 12 and 24 mm/h, and the
simulated gauges revoked the permits. Every shadow pilot would have got that answer. The cumulative depth is now smoothed within half a tip, which leaves a real burst as it is. The table above is after that change.

## The gap that every pilot had

A dry gauge logs on the hour. When its PLC stopped, as at the end of each rehearsal, up to an hour in which it had been read was a gap. Inferring it from the statuses works only while the site is well. The site now logs a reading
when the samples stop, and at a clean shutdown. A crash still loses that hour.
