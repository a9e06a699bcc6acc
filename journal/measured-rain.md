# Defects in measured rain

**Status.** Partly replaced. [ambiguous-rain](ambiguous-rain.md) has today's rules for gaps and flags.

## Problem

`rain.csv` holds each value until the next row. That suits a design storm, and turns each defect of a gauge's record into rain.

| defect | result, m3 | truth |
| --- | ---: | ---: |
| two days missing in a five-minute record | 48,249 | 250 |
| local times with `+02:00`, on a model in local time | 0 | 1,000 |
| twenty tips of one second, on SWMM | 0 | 400 |

A flag such as 999.9 fell as 999.9 mm/h, and a cumulative gauge that dipped by 0.1 mm counted its total again.

## Gaps

| option | finding |
| --- | --- |
| Hold for one step, silently | Wrong for files that merge equal rows. Astlingen's year has 224 wet rows of two or three steps. It also guesses that a gap in mid-rain was dry. |
| Refuse any irregular spacing | Refuses every design storm, and Astlingen. |
| Refuse a hold of over 12 steps | Passes Astlingen, but also a half-hour gap at 10 mm/h, which is 5 mm. |
| **Let the file say which kind it is** | A file that repeats an unchanged row has merged nothing, so 1.5 steps is a gap. Otherwise 12 steps are. |

A gap that adds under 0.25 mm, about one tip, is accepted. `rain_hold_s` settles the question either way, and also reads the common
export that leaves dry rows out.

A file without repeats still let a half-hour gap fall as rain: 10 mm for 6. A record that merges rows has rows of two steps, since two
equal readings are the commonest run. Without such a row, a longer one between regular wet rows is now a gap
(`test_a_short_gap_in_mid_rain`). No rule can find the other gaps: `0,10 5,20 10,30 15,40 45,0` is also a valid design storm.

## Flags

The world's record depths were the first idea, and do not work: 999.9 mm/h for five minutes is 83 mm, which is physically possible. So
flags go by pattern. 99.9 is also a real intensity. A first rule took it for a flag if the gauge had no other value over 50, which any
long record defeats. The rule now looks at the two adjacent readings.

## Offsets

A SWMM model has no time zone, and the manual promised conversion to UTC. Ignoring a constant offset would fix the failing case and
silently shift the rain of everyone who followed the manual. So the conversion stays, `check` states the shift, and the file is refused
where the choice decides whether rain falls in the run at all. `utc_offset_h` names the model's clock.

## One-second rain on SWMM

SWMM reads a gauge one second ahead of its clock, so it steps over an interval of one second. Its copy of the rain is now the mean over
each 10 s wherever the record is finer. That keeps the depth exactly, also for times that are no whole second.

## An ambiguous gap

One file stands for both a gap and a design storm, so no reader is right for both, and a refusal would stop files that follow the manual.
The value held, as the manual said, with a warning. That was the wrong call: the file is now refused
([ambiguous-rain.md](ambiguous-rain.md)).
