# Four failures of P4, each in about one seed of several thousand

## A reboot forgot a pump station's excess

In seed 83201127 a run of 60 m3 was followed by a holding of 0, which drains none of the audit's excess. After a reboot the station spent its tolerance again.

| option | verdict |
| --- | --- |
| replay the runs from the log | The log has the commands, but not the holdings that drained the excess. |
| log the excess | A new record and a write for each run, and a lost disk still forgets it. |
| every boot begins with the tolerance spent | Delays the first start of each new site for no reason. |
| **the same, if the PLC holds the key of any earlier command to a pump** | Survives a lost disk. The first start by choice waits until the allocation has covered one tolerance: 450 s for a pump of three times its share. A full well starts as before. |

## An overridden gate made its sibling's reach look full

`--orders` seed 472000453. A reach counts as full if its inflow less its holding would fill it before the gates can answer. The law had deducted the overridden gate's flow from the allocation, down to 0, and used that here.
The audit uses the whole holding. So the law passed its inflow through the other gate, under an exemption that the audit did not grant. The test for a filling reach now takes the holding as granted.

## A pipe that fills a tank counted as an outlet

`--orders` seed 471000828. The drain of an off-line tank was drawn from a wet well to the tank, and backwater filled the tank through it in the trial run. Commissioning excluded a side branch that returns to its node only if it did so in one step.
This one took three, so the well offered 306 L/s with pumps of 243. The same test had given a station with a weir into a tank a capacity of 7.7 m3/s.

| a side link is no outlet if its route returns | spill in 72 storms of cities with tanks, m3; `passive` 771,085 |
| --- | --: |
| in one step (before) | 418,296 |
| in any number, for conduits | 418,296 |
| **in any number, for every link** | **416,300** |

## Two gates at different positions counted as one that moved

Seed 91000208 of `--orders --gauge-offsets --storage-trial`. One gate was overridden at 0.63 and its sibling was open. The law followed the wear of the available gate, but during a handover that of the first.
Each short revocation thus counted as two reversals, and the site stayed handed over for half an hour with no cause. It now goes on following the gate that was available last.

## 10,000 new seeds

On ad8d7c51, with `--gauge-offsets`, from 94000000 in steps of 100,000: 2,500 plain seeds, 2,500 of `--rain-gauges`, 2,000 of `--races` and 1,500 of `--islands`, all with `--storage-trial`, and 1,500 without it.
**P4 broke in two, so the target of none is missed.** Both fail on 3cb40b1b too, and are expected failures now. No lease was ever granted twice.

- 94102267: an open gate passed 28 L/s at a depth of 0.1 m with a holding of 7, and closed too late. That is the shallow flow of [hidden-flow](hidden-flow.md) again, and was not traced further.
- 94101384: a site woke, and its permit read `expired` for one decision, 10 s before `held`. The audit found its gauge and radio working. It was not traced whether the map was late or the audit's travel time is too short.

Each round of new seeds has found about one failure in 4,000, nearly all in the metering of small flows under offsets, and each fix removed only its own corner. A site that learned its gauges' offsets in dry weather would remove the class.
