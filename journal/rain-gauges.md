# Rain gauges as sensors of sites

**Problem.** Rain permits need the rain at the controllers, and a controller may know only its own sensors. The prototype read the
model's rain directly, with no resolution, no delay and no fault. A permit that is tuned on that would rest on a sensor that does not exist.

## The plant's bucket

| option | for | against |
| --- | --- | --- |
| A bucket with state, advanced each period by each back end | the obvious model | a checkpoint needs a new field, and a saved plant state has no version number; two back ends to keep equal |
| **A pure function of time**: prefix sums of the gauge's rain, a seeded initial fill, and a piecewise linear term for faults | no state, so checkpoints, the plant's journal and both back ends need nothing; a test shows that later rain changes no reading | a binary search for each sample of a gauge site |

The function reads the model's rain series, and not what the hydraulics applied. Where only SWMM can read the rain, the series is empty and the
bucket would have reported dry weather through a storm, which is the dangerous direction for a permit. It gives no reading instead.

## Where a gauge stands

The default may use only the model, because commissioning must not see the scenario's storm. Gauges with the fewest candidate sites choose first,
so that a wide gauge does not take the only site of a narrow one. All 24 of Lindmere's get a site with an actuator. A gauge whose catchment has no free site stays
unplaced, and `check` counts it: moving it to a site elsewhere would give that site rain that does not fall there.

With a `commissioning_model`, the two models' areas may differ, and each would choose other sites. The true model's placement is copied by name.

## A deployment

The standard register map does not include a gauge. A PLC that was programmed for an earlier release would answer that read with an exception, which costs the whole
sample, or with zeros, which look like dry weather for ever. The tip is a required key of its own, and not the point's `scale`: a forgotten `scale` is 1, and would have
counted five times the rain without an error.

## What the log holds

| option | why not |
| --- | --- |
| The counter's raw reading, with steps taken by the historian, as for spill meters | Once a minute is too coarse to tell a restart, a wrap or a brief zero from rain, and the historian would need a ledger like the meters', with its retractions |
| The rain since the last record | A lost or skipped record loses rain |
| **The rain that this boot has counted**, with the raw reading beside it | chosen: the site sees every 5 s step, the amount never falls, and the view is one `lag()` |

The cost is that rain during a controller's outage is not booked. Booking the step across a boot was rejected because `apply` reboots a site when its
`tip_mm` or its address changes: correcting 0.1 to 0.2 mm on a count of 1,000 would book 100 mm that never fell, and the log cannot tell that from a real hour.
The view marks the time as not covered, and shows the raw reading for whoever knows better.

A counter that reads 0 for a while and returns looks like a restart followed by rain. For a large count the step is implausible, but a count under 10 mm
would be booked twice. The logger therefore remembers the reading before a fall until the next rise.

## Cost

A gauge site takes no idle samples. Lindmere's `cells`, 24 h on one thread of a machine at load 120, user time of three alternating runs:

| gauges | user time | records | frames |
| --- | --- | ---: | ---: |
| none | 30.3, 30.4, 30.5 s | 211,768 | 17,303,177 |
| 24 | 27.1, 29.2, 27.5 s | 217,293, of which 2,976 are rain | 17,506,702 |

The expected slowdown of 24 sites in 2,400 is below this machine's noise; nothing explains a gain. The extra frames change the radio's draws, and the spill moved by 0.5%.
No faster path was built. A city with a gauge at every site would need one.

## In a deployment

`examples/pilot` maps gauges at N3 and N7. In one rehearsal at speed 50, with 8 mm/h for 10 minutes and then 70 mm/h for 15 (18.8 mm), they logged 19.0 and 18.8 mm.
All four gates, two of them at sites without a gauge, were revoked and returned to their PLCs within 5 s of each other. `test_heavy_rain_at_one_of_the_examples_gauges*` checks the path without depending on speed.
