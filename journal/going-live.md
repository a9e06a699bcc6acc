# Going live moves nothing

**Status.** Partly replaced. The mesh now rests in dry weather ([rest-in-dry-weather](rest-in-dry-weather.md)), which ended most of the moves that this entry leaves.

## The problem

Steps 1 to 4 of `docs/pilot.md`, on 12c0ac0, in dry weather: shadow mode proposed 1.0 for `G_R2` and 0.03 for `G_N3` and `G_N7`.
Twenty seconds after `apply`, all three were commanded to 0, labelled `safety`. They stayed there for three to six minutes, and
the two sewer gates then settled at about 0.1. No test saw it: the simulator commissioned on the model that it ran, and the guide's
test asked only that a command arrive.

## The means to see it

`commissioning_model` commissions on one file and runs another. I chose two files over scale factors in the scenario, because that
works on EPA SWMM unchanged and covers any difference, such as a model from before and after a survey. Gauge offsets are
`[sensors] offset_m` and not a fault kind: the two gauges of a gate need different offsets, and a new kind would have changed every seed of
the fault search. The audit treats them as it does a drifting sensor, so P4's releases are not checked in such a run.

## Two causes, not one

I expected the offset to be the whole story. On the pilot town, one dry day, gates that closed of four:

| gauges | no restart | every controller restarts |
| --- | ---: | ---: |
| exact | 0 | 4, to 0 |
| 0 to 0.2 m high | 0 | 3, to 0 |
| 0.2 m high | 2, to 0.06 | 4, to 0 |

**Going live is a reboot.** By rule 5 of the leases a rebooted site holds nothing, and its rebooted parent grants nothing for three
minutes. So it shuts its gate on the dry-weather flow. Shadow mode cannot show that, because it always holds its share. Every
`apply`, upgrade and power cut in dry weather did the same.

**An open gate is a bad flow meter.** Its rating turns 0.3 m of depth into many times the dry-weather flow, which is above the share.

## The reboot

| option | verdict |
| --- | --- |
| never lend the dry-weather flow, so that a boot can keep it | reserves about a third of the plant in every storm, and changes the protocol. Not built |
| a flag on the disk for "has lent nothing" | a rolled-back disk would double-book |
| the actuator's last key, which is empty until the first command | rests on a PLC's memory through the same power cut |
| **the last epoch of an unbroken run of shadow boots, on the disk** | chosen for going live. The epoch is the hardware's, so an old disk cannot match it |
| **leave open gates to the hardware until the first grant** | chosen for every other boot. To the promises it is a boot that comes some minutes later |

The second lasts at most one waiver, and ends at once if the level rises 0.2 m above dry weather or an operator gives an order.

Wrong guess: withholding the commands was enough. The law still believed that it was holding back, raised its pressure, and the
sites upstream closed four minutes later. It is now told that the gates are unavailable. A threshold of 1.5 times the dry depth
was also too tight for gauges whose dry depth is 8 cm.

## The offset

One reading cannot tell an offset from rain, so the site needs a time at which it may assume dry weather.

| option | verdict |
| --- | --- |
| an offset for each gauge in `field.toml` | exists, but nobody knows silt, and the default must be right |
| the lowest level of the last days, learnt all the time | a wet fortnight would be learnt as an offset, and the gate would then pass more than its allocation |
| the first reading of each boot | a reboot in a storm breaks P4 |
| **the lowest level of the shadow period, or from the first boot ever; stored, and in control only ever lowered** | chosen. Shadow mode promises nothing, and on an exact model the offset is 0 |

A full correction would be unsafe if the cause is silt, since the level is then truly high. Correcting the law's reading and not the
guard's would make them fight at the limit. So the correction fades out at 70% of the full depth, and a storm is controlled on raw readings.
Wet wells are left out, because their floats set the level.

The trial run knows only the daily peak, and the lowest reading is a night's. Without adding the swing back, corrected levels at
noon lay above the model's dry depth.

Limits: an offset under 3 standard deviations of noise or over 0.4 m is not corrected. A gauge that reads too low is clipped at zero, which
the drift check reports. One false low reading of some minutes ends a correction until the next shadow period.

## What the sweep then found

Steps 1 to 4 of the pilot, with real programs for two minutes of shadow mode and eight of control, now log only the setting 1.0 and no alarm.
`sweep.py --go-live` found three more causes, all in the law. They were measured on a draft of the new gate driver.

- **A suspect site demanded its whole share**, as a flow that no pressure reduces. A sewer gate's share can be 6 m3/s above a regulator of 0.16.
  So one gauge that read 3 cm low, and was clipped at zero, made its district store sewage for good. With gauges up to 5 cm high or low, five cities
  had 1,515 to 4,860 gate moves on a dry day and kept up to 6,627 m3. Demanding only the dry-weather flow leaves no move and at most 898 m3, which is in the pipes.
  I had tested only gauges that read high, because the report of the fault named those.
- **After a boot the estimator counted its branches twice.** It starts with all outflow as local inflow, and then adds the reports. An inlet estimated
  0.33 m3/s for a true 0.19 for six minutes, and raised a pressure.
- **A gate that had closed once never returned to rest** where the open level lay above the model's, because the test ignored the tailwater.
  Fixing these two cut the cities whose gates move, with rough pipes and scattered offsets, from 6 of 23 to 3.

With all three fixed, on 23 new cities (seed 2):

| sewer | cities in which a gate moves | shadow mode and control close different gates |
| --- | ---: | ---: |
| exact | 1 | 2 |
| gauges 0.2 m high | 2 | 3 |
| gauges up to 0.05 m high or low | 0 | 2 |
| rough, with more dry-weather flow | 2 | 3 |
| the same, with gauges 0 to 0.25 m high | 3 | 1 |

Seven of the eight runs with moves are in `steep`, `series-pumps` and `hill-town`. In the two that I read, gates close hours from the restart; the
runs of pumps are the likely cause. Shadow mode holds only its share and does not damp a pulse, so at that threshold it errs both ways.

## The handover was counted as a trip

A resumed run reboots every site, and then reported one hardware trip: the heartbeat of a site that waited for its first grant had timed out.

| option | verdict |
| --- | --- |
| keep the heartbeat while waiting | the gate stays under the controller's authority and passes flow without an allocation, against P4. Not built |
| a command that hands the gate over | changes the PLC's control block for the sake of a counter. Not built |
| count no timeout of a fully open gate | would hide a dead controller or a late host in dry weather |
| **count none if the gate is fully open and its site has booted since its last heartbeat** | chosen. The gate behaves as before, and a controller that stays down for 60 s still counts |

## The second round: the level decides

The sweep above ran only `mesh`. With `local` and shadow mode too, on seeds 1 to 3 (69 cities, five sewers each), a gate closed in 185 of 1,035 runs.
I listed the first closing command of each, and for a pressure the site that raised it.

| first cause | runs | what happened |
| --- | ---: | --- |
| the local rule's flow | about 110 | at 5 to 9 cm of depth, 3 cm of gauge error is several times a local flow of a few L/s |
| a pressure from the inlet or a regulator | about 65 | a pump's run exceeds the plant's capacity for minutes. The inlet stood at 0.3 m of 1.8 and would never have spilled |
| rule 5 after the reboot, or a share near the dry-weather flow | about 10 | a pump's run lifted the level over the 0.2 m that left the gates to the hardware |

Wrong guess: that flows could tell a pump's run from rain. The inflow's trend reached 3 to 12 times the dry-weather peak.

| option | runs of those 185 that still move | spill on 115 storms, `mesh` / `local` |
| --- | ---: | --- |
| none | 185 | 191,629 / 235,933 |
| a pressure starts only above the dry range or in a declared storm; the local rule ignores 5 cm | 36 of the 137 not in shadow mode | 191,440 / 236,699 |
| the same without the storm, and 10 cm | | 191,367 / 236,459 |
| the local rule ignores the whole dry range | 14 | 191,721 / 242,628 |
| **10 cm, 2.5 pulses for 1.5, pulses up to 80% of a reach, and the two changes to the calibration below** | 5 | 190,717 / 236,841 |

The declared storm was useless: wrong gauges declare one on a dry day, and without it no storm cost more. Bounding an open gate's flow by the depth table
in the estimator also helped, but each of two runs with it broke P4 once, so it was dropped. The calibration now corrects from 1.5 standard deviations
instead of 3, since it averages a minute, and its correction starts to fade above the dry-weather depth instead of at the lowest one.

On two new seeds that left 8 of 690 runs. Six were one gate whose reach is 0.62 m deep, so that a pump's run counted as full. A full reach now
leaves its rest only above its allocation or under pressure. The other two are a regulator whose share is exactly the model's dry-weather flow, because
the pulses of pumps on other branches take the rest. With more sewage than the model's, P4 closes it under the local rule. So a third of the wet-weather flow is now served
before the usual runs of pumps, and after their shortest ones; ahead of those too, it left 4 more actuators of 69 cities to the model. That changes no share where all pulses fit. It ended all six such runs that I then had, and 60 storms on six pumped families spill
113,653 for 113,680 under `mesh` and 142,122 for 142,080 under `local`. On 30 dry days of five of those families, `local` makes 12 more pump starts.

### The dropped check hid a fault

`dry-pump-starts` had been left out of `--go-live` as an artefact of phase. It was not only that. Under `local`, `hill-town` seed 2 started its
pumps 573 times on a dry day, against 14. A pump without start and stop depths runs all the time and follows the level. Once the law had stopped
it, the rest between two starts stored enough to exceed the goal again, so it cycled for good, after every storm too.

| change | gain |
| --- | --- |
| such a pump does not stop for its goal while its well is near the dry range | 573 starts become 21. In 45 storms on three pumped families, with the next change, `local` has 4,509 starts for 8,059, and spills 158,832 for 158,571 |
| taking over a pump that runs within the allocation no longer ends its run | one start less for each pump and boot |
| a rebooted site leaves such a pump to the hardware, like an open gate | one start less for each pump and crash under `mesh` |

The check is back with its old limit, no more starts than `passive`. Two kinds of failure remain. A well's gauge that reads 0.2 m high moves the first
start forward, which can add one start to a day. And where the bottlenecks leave a station too small a share for its usual run, `local` cuts each
run short and starts up to a quarter more often.

### A weir that never returned to rest

A day after a small storm, a gate was still part closed in 3 of 23 cities under `mesh`, and one moved 324 times in 18 dry hours. All three were weirs
with a crest of 15 to 20 cm. The pool behind it is within the goal's deadband, so nothing lowered the crest, and the rest required a level within 14 cm of the sill.
With downstream state, any level within 0.2 m of dry weather now counts as drained, if the allocation can release the pool in 30 s. None of the 23 then
keeps a gate closed. Under `local`, one off-line tank whose share is 0 keeps its last 10 cm.

### Shadow mode predicted closings that control did not make

On seeds 8201 and 8202, shadow mode and control closed different gates in 16 of 230 runs. Most were sites with a small share, such as an off-line tank's share of 0:
in control they borrow, and a shadow site held only its share. While the pressure asks for no storing, a shadow site now plans with the loan that the allocator would give, twice
its demand. In the five families concerned it then closes gates only in the one city where control does.

### What is left

On three new seeds (8301 to 8303; 69 cities, 345 runs of each policy), before the change to the shares:

| check | `mesh` | `local` |
| --- | ---: | ---: |
| runs in which a gate moves | 7, in 3 cities | 11, in 6 |
| runs with more pump starts than `passive` | 23, by 1 or 2, all with wrong gauges | 59 |
| shadow mode and control close different gates | 4 | |

Five of each policy's runs are one off-line tank that stands 0.8 m deep in dry weather and has a share of 6 L/s. Its open gate passes more, so P4 closes it.
On seed 8202 one regulator reaches its crest on a dry day without control too; there gates move, and the overflow grows by up to 43 m3.
The audit tolerates the volume of a well's usual run, and the pump driver does not use that. It would probably end most of the added starts under `local`.
