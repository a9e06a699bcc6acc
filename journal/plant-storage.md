# Where the native plant stores water

**Status.** Partly replaced. The orifice chambers are now off by default (`orifice_storage`), and [steep-conduits](steep-conduits.md) fixed the storage of steep pipes.

**Problem.** Control works by filling pipes, so the plant's storage is the result. The first solver gave each node half
of each pipe, as the prototype did. Passive spill was within 1% of SWMM's, which hid the fault: under a central rule that
held water back, `frontal` spilled 127,000 m3 by 6.5 h against SWMM's 91,000, at the same depths.

The yardstick became the most that the city holds, as inflow less outflow, while every gate keeps its level just under
its limit. SWMM's own "stored volume" is no use for this: it omits part of what its nodes hold.

| storage | `frontal`, m3 | `cells`, m3 | `cloudburst` passive, outfall errors summed |
| --- | ---: | ---: | ---: |
| SWMM | 167,400 | 154,700 | |
| half a pipe at each end, bottom fifth at drops to the upper node | 149,000 | 138,400 | 2.7% |
| the same, with orifice chambers | 156,300 | 145,400 | 2.7% |
| quarter, middle half, quarter | 162,400 | 150,300 | not measured |
| **the same, with orifice chambers** | 169,700 | 156,800 | 2.1% |

## Halves are not enough

Half a pipe at each end is the trapezoidal rule with one panel. It is unbiased on average, but behind a gate nearly
every pipe is full at its low end and part full at its high end, and there it is low: 0.75 of the pipe against a true
0.89 when the fall equals the diameter. At a drop the lower half is empty while the pipe flows, so the storm reached the
interceptor about 10 minutes early.

Three repairs kept a volume that depends on each end separately. The figure is `cloudburst`'s summed outfall error:

| the lower half's share that goes to the upper node | error |
| --- | ---: |
| none | 6.0% |
| up to a depth of 0.5, 1 or 3 times the drop | 3.4%, 5.4%, 19.9% |
| tapering to nothing at 1, 2 or 3 times the drop | 4.6%, 7.6%, 11.0% |
| up to the drop, and at most 0.1, 0.2 or 0.3 diameters | 6.0%, 2.7%, 3.8% |

The best was a constant fitted to one city, and still held 11% too little. No such form can work. In a pipe that falls
three diameters, a pool up to the top end needs 0.83 of the volume on the lower node, full-bore flow then needs 0.83 on
the upper node, and the submerged pipe would hold 1.66.

## The middle store

Each conduit now owns an integer store whose target is half its length at the mean of its end depths. SWMM's node areas
are the derivative of the same sum. The store draws toward its target from both ends, in proportion to the square of
their depths, so backwater fills it from below and a front from above. The draw is implicit in the node's response, and
at most half of the difference: all of it made Hoboken's chatter 25 times larger, and a quarter cost Bellinge 0.5% of
agreement.

This replaced the fitted constant. Under throttled gates, together with the chambers, the rms depth error over all nodes
fell from 7.2 to 2.6 cm. Every outfall but the plant inlet's came within 400 m3 on every storm.

## Orifice chambers

With gates at 10%, we flooded 3,350 m3 and SWMM 1,480. SWMM treats a side orifice as a channel 200 ft long and gives half
of its surface to each end that is not a storage node. Adding that alone gave 1,510.

That is a real trade-off: the water has no room in any drawing, but the judge and every calibrated model have it. Both
are built. Spill under the mesh, with the control law of that hour:

| | SWMM, m3 | with chambers | `orifice_storage = false` |
| --- | ---: | ---: | ---: |
| Lindmere, six storms | 565,300 | -2.9% | +2.7% |
| three generated cities of 300 sites, four storms each | 206,400 | -1.5% | +3.4% |

Chambers are the default because they agree better on the cities that played no part in the design. They err on the
flattering side, because ours stay when a gate is fully open and submerged, where SWMM's vanish with their water. A
design should be checked without them.

We do not copy a second invention. Under `EXTRAN`, a storage node keeps each pipe's width at 96% depth however high the
water rises. It has no bound, and it is the whole miss on `user3`: 5.0% of inflow, and 0.9% against SWMM under `SLOT`.

## Models that played no part

Late on we drew 200 models from R. Dickinson's public collection, some of them near copies of each other. 138 ran on both
plants and routed water, and 32 of those differed by more than 3% of inflow. They showed four faults that the 30 reference models had not:

- The sealed joint of a rising main had a manhole's surface, and under 100 m of head held more than the main.
- An ideal pump emptied its wet well, where it should pass only the inflow.
- Under kinematic routing SWMM discharges at a dead end. We kept the water; now we refuse the model.
- The oscillation under wide channels in [plant-stability.md](plant-stability.md).

Afterwards 27 of 137 differ, and in 13 of those SWMM's own continuity error is above 3%. Of the other 14 we read most:
SWMM's nodes store nothing under surcharge, where ours are manholes 20 m deep; its part-full force mains are smoother
than any pipe; exit losses of 130 act at a nearly dry outlet; its runoff has a 2% error. We left those.

Capping both end depths at the crown before averaging, as `EXTRAN` does, brought two more within 3%, and moved Bellinge
from 3.2% to 3.6%. It gives up the storage of steep pipes that the middle store exists for, so it is not in.

## Where `beta` floods

As recorded at `5f3d362`, from SWMM's own report, and not repeated: 83% of its steps do not converge, and it floods 3,900 m3 at
nodes that stay under their rims on the native plant, mostly J56, J145 and J146.

## Long, steep conduits

Behind a shut gate, a conduit that falls five diameters stores 3.8 times what it does when split in twenty. A prototype gave each conduit
that falls over two diameters a true level pool at its lower node, and kept only flowing water in its middle store. That brought the
ratio under 1.2, and 27 of the 30 public models still agreed with SWMM. But SWMM has the same error, so Lindmere no longer did:
`cloudburst`'s summed outfall error rose from 1.9% to 3.5%, and `double-peak` spilled 2.0% less than on SWMM. Both fail
`LindmereAgreementTest`, so it is not in. Conduits that fall over five diameters hold 13% of the volume of Lindmere's pipes.
[steep-conduits.md](steep-conduits.md) has the fix that went in.
