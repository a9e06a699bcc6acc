# Holding a level near the limit with 12 reversals an hour

**Status.** Replaced. These are the first release's drivers; see [release-governor](release-governor.md) and [pump-stations](pump-stations.md).

## Problem

The last 0.35 m under the safety limits is worth 9% of the spill. But there the pipes are full, so only a chamber of 10 to
50 m2 answers a change of flow, and a gate sized for the whole pipe works at 2% of its stroke. The first law reversed gates
up to 96 times an hour, ran their drives 60% of the time, and tripped floats.

## Gates

Figures are for Lindmere's `frontal` storm with an idealised mesh unless stated.

| step | result | why |
| --- | --- | --- |
| Kalman filter on a level pool; release = inflow - room / 120 s | 96 reversals, 285 gates over the limit | Every pump cycle upstream is two reversals. |
| Close only down to the decaying peak of that release, and rest between reversals | 14 reversals; districts only 80% full | See the next row. |
| Two time scales: a slow inflow from the pool, and a model-free rate against the chamber's area | 3% less spill | When a pipe seals, the chamber swings by 0.3 to 0.5 m with a period near 170 s. The filter multiplied that by the pool's area, saw 2.9 m3/s where there was about 0.6, and emptied the reach into the next one. |
| Close only while two reversals remain, and open at discretion only while more do | 12, by construction | |
| Limit each cut to what the chamber's headroom absorbs | 2.5% less on generated cities | One large cut raised a surge, which reopened the gate wider than before, until its reversals ran out. |
| Let a gate finish a move, and let the demand cover the deadband | 3% fewer commands | It had stopped each move at the deadband's edge. |
| Budget running time in both directions | duty from 28% to 23% on generated cities | Drowned gates need long strokes for small flows. |

Letting a gate close again at once after a surge, which looked obviously right, was 0.8% worse.

## A bound on the drive's duty

`stormmesh generate --sites 800 --seed 405`, `one-sided.toml`, ran one drive for 27.3% of an hour. Seed 405 has now been used for
diagnosis, and is no longer held out. The gate has a stroke of 180 s and a chamber of 8 m2. A surge opened it fully, the chamber
emptied, the holding closed it, and the next surge came 14 minutes later. The budgets counted all of that, but restrained only
discretionary moves, and none of these was one. They also use a fading sum, which bounds a true hour only to twice its value.

Opening for the flood level cannot be refused, but it can only undo an earlier closing. So the driver now sums a true hour, in 13
buckets of 5 minutes, and keeps `running time + travel to fully open` within 880 s. Opening leaves that sum unchanged. Closing
adds twice its travel, and is deferred if that does not fit; the release is then labelled `safety`, as when reversals run out. A
discretionary opening must leave room to close completely, so a lost loan alone never defers a closing.

A first version exempted closings that the holding forces under the label `mesh`. A tank with a surge every 12 minutes then ran
its drive for 1,000 s, because the label ended while the tank was empty. That case is now a test.

The worst duty of that storm over radio seeds 405 to 408 fell from 27.3% to 23.3%. By itself the bound left the total of cities 301 to 305
at 196,521 m3, and moved that of 401 to 405 from 462,225 to 462,432. It does not cover moves by an operator or the hardware, the
hour before a reboot, or a stroke over 293 s, which cannot open, close and open again within the limit.

## A regulator that spills inside its deadband

`local` had 90 m3 of dry-weather overflow over Lindmere's six storms. In `cells` one regulator spilled for more than 6 h after the
rain. Its gate passed 585 L/s of a share of 649, which is inside the deadband of 26%, while its branches drained at their
shares. Above the crest, both thresholds for opening are now scaled down. Six storms, native plant, m3:

| factor | `local` | its dry-weather overflow | `mesh` |
| ---: | ---: | ---: | ---: |
| 1 | 666,784 | 90 | 544,617 |
| 0.25 | 662,165 | 43 | 544,328 |
| 0.08; chosen | 653,938 | 0 | not run by itself |
| 0, from 97% full | 649,861 | 0 | 544,373 |

The mesh gains nothing measurable, so the radios now buy less than we had reported. The last row is better still for `local`,
but with no threshold sensor noise can command a gate at every decision.

## Trips

A pump of 0.4 to 0.8 m3/s that starts into a chamber of 15 to 21 m2 lifts it by 0.4 m between two decisions, and the float
is 0.3 m above the limit. Three things removed the trips: a margin from pump flow over chamber area (no measurable cost); a
look-ahead of 27 s in place of 20 (0.2%); and commanding fully open whenever the gate has to run at full speed anyway.

## The guard's margin

With the guard acting on the reading, 34 commands in one run held back at a true depth up to 14 mm over the limit. Over 12
storms:

| option | spill | readings over the limit |
| --- | ---: | ---: |
| no margin | 1,204,150 | 1,238 |
| open fully from 4 standard deviations under the limit; chosen | 1,224,260 | 119 |
| only withhold partial commands in that band | 1,220,900 | 1,278 |

## Pumps

A station integrates allowed minus actual flow, starts a pump when one cycle's volume is due, and stops it when that is
spent. Faults found on the way:

- A single pump overran its holding's burst by one decision. It now stops a decision early.
- A pump with no start left was stopped because its twin covered the inflow. The inflow then grew, and the float tripped.
  Such a pump now stops only if the well could take twice the inflow for half an hour.
- Keeping two starts an hour for the flood level left Bellinge's small wells full. They are now released as the level rises.
- After a restart the estimate took a running pump's flow for inflow, for five minutes. It now starts as a running mean.

## An outage at the end of a minimum run

P4 lets a pump run ahead of its holding by 150 s of its flow. A minimum run of 120 s, a decision period and the heartbeat
timeout make 190 s. Stations with two equal pumps have twice the tolerance, so only a lone pump with a small holding exceeds it.
A standstill before the run earns no credit, so the only remedy in the law is a holding of at least 21% of the pump's flow.

| option | result over 24 storms on six generated cities |
| --- | --- |
| With news: raise the demand to that, start only once it is granted, and stop while an outage still fits. Chosen. | `mesh` 220,430 to 221,544 m3 of river spill, which is at the edge of the noise. Lindmere has no lone pump. |
| The same under the local rule (`local_run_on_s = 70`) | In the city examined, shares are about 3.5% of such a pump's flow, so it waits for the flood level. Water left at the end rose from 83,555 to 134,247 m3, which is 19% of `local`'s river spill. The same bursts still happen, as `safety`. Selectable, and off. |
| Label such a start `safety`, or withhold heartbeats so that the hardware takes over sooner | Not built. Either moves the same water out of the audit's sight. |
| A stop time in the start command, enforced by the I/O module | Not built. It is the only full remedy, but it changes the hardware's contract, the command record and both P1 checkers. |

## Labels

The fault search broke P4 whenever the controller took over from the hardware: a wide-open gate or a pump in its minimum run
was labelled `mesh`. Both are now `safety` until they are within the holding. On an overloaded cluster a gate also stopped
at an intermediate step because later commands were lost, so a move that the holding requires is one command.
