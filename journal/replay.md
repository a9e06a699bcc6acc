# Replaying a deployment's rain

## The problem

A shadow pilot ended without a saving, and a site in control could not prove one: nobody knows what would have spilled. Users had to supply the rain, run `passive`, and subtract by hand.

## What stands for "with control"

| option | why, or why not |
| --- | --- |
| The metered spill | `passive` is modelled, so every error of the model would count as a saving. The meters are shown beside the model, and a mismatch qualifies the saving |
| The logged commands, in open loop | It would cover orders and changes of mode. But a gate that follows the log cannot react to the model's error, so that error turns into overflow, and a pump's well drifts for ever. Not built |
| **The controllers in closed loop, in their logged modes** | The same for a shadow pilot and for control. Orders and changes of mode in wet weather qualify the answer |

## Seeds

The pilot's own storm spills 3,766 to 3,996 m3 over eight seeds, which is more than the 5% within which a replay should meet a rehearsal. The replay therefore averages three seeds and shows their range. A
rehearsal is itself one draw, so the test needs a shower whose seeds agree. Showers of 6 to 9 mm of rain were no use: control saved nearly all of their spill.
The first choice, 16 mm/h for 40 minutes, spilled 9% more in 2 of 88 runs over seeds and times of day. With 12 mm/h for an hour, 84 runs agree within 0.1% at each time of day, so the test has about that.

| rehearsal | true spill, m3 | replay, m3 | lowest efficiency of 10 sites |
| --- | ---: | ---: | ---: |
| 16 mm/h for 40 minutes in control, at 100 times real time | 2,012 | 2,034 | 0.95 |
| 14 mm/h for an hour in shadow mode, at 200 times | 4,142 | 4,135 | 0.99 |

At a load of over 200 on 32 cores, two of seven rehearsals stalled: watchdogs took the gates back, and the plant spilled 7 and 8% more than the replay, which claimed the full saving.
A real outage would do the same, so a fallback or a hardware trip in wet weather now qualifies the saving. The test compares the spill only of a rehearsal that did not stall.

## The time of day

A rehearsal used to start at the model's own start time, while its sites logged the real one. A replay has only the real one, and the pilot's sewage varies through the day: a shower spills 2,498 m3 at 03:00 and
2,667 m3 at 09:00, without control. A note from the rehearsal to the replay would have hidden that, and tested a path that no real deployment takes. The rehearsal's plant now follows the deployment's calendar.

## Wrong guesses

- Only sites with actuators log a mode. The first version took "no mode" for shadow mode, which would have put every owner without a gate out of control.
- A dry gauge logs on the hour, so every replay up to now would have had a gap in its rain. The time since its last record is dry if its site has since reported a working gauge and no backlog.
- Nash and Sutcliffe's efficiency alone would condemn every site whose level hardly moves, and every wet well. Hence the floor of 0.05 m, and the clipping at the first pump's start depth.
