# What failures at the peak cost

**Status.** Out of date. `outage_cost.py` is gone, and `passive` now obeys orders. [power-dip](power-dip.md) and [islands](islands.md) have later measurements.

`benchmarks/sweep.py --outages 2` measures two targets that had only single runs on real machines behind them. All figures are of
12c0ac0 under `mesh`, in m3 of spill.

## When the peak is

I first took the peak of the rain, and restarted every controller at once. On Lindmere that cost 0.3%, and the power cuts 2.3%: the
storage is still nearly empty then, and a gate that opens has little to lose. The sweep now waits 30 minutes more, and restarts one by one
from upstream down, as `stormmesh restart` does.

| Lindmere | no fault | restart | a tenth without power for 20 minutes, two draws |
| --- | ---: | ---: | --- |
| cells | 90,636 | 89,805 | 107,954; 105,355 |
| cloudburst | 1,053 | 1,285 | 22,981; 22,015 |
| double-peak | 56,112 | 57,079 | 56,936; 56,755 |
| frontal | 94,221 | 92,014 | 93,517; 92,308 |
| heavy | 285,803 | 286,446 | 284,946; 285,312 |
| one-sided | 55,869 | 55,667 | 63,006; 57,794 |
| all | 583,695 | -0.2% | +7.0% |

On 46 generated cities (23 families, seeds 1 and 2, one of `cells`, `one-sided` and `cloudburst` each; 225,205 m3), the restart costs 0.5% and
the power cuts 1.6%. Two of the 92 power cuts add flooding.

The 10 to 15% of `rollout.md` is thus no general figure. It came from a storm that control nearly contains, like the `cloudburst` row. A long storm
fills the storage again whatever was lost, so judge such a change storm by storm.

By the 12/24 rule, Lindmere's six storms have 78 spills without control and 61 with it; the 46 cities have 133 and 112.

## A plant that loses half its capacity

A pumped, tidal town was reported to spill seven times as much as under `equal-filling`. I did not have that town. In 30 storms on pumped,
tidal cities whose plant was cut by a model's rule or by seized pumps, `mesh` spilled more in six: by 688 m3 (11%), by 39 (27%), and four
times by 11 or less. In nine storms on `port-town` the worst ratio was 1.8. Larger ones appeared only when an operator's override stopped an inlet pump:

- `passive` and `equal-filling` ignored the order, and kept the whole plant. On `pumped-inlet+series-pumps+tides+flat`, seed 4, `one-sided`,
  `equal-filling` spills 472 with and without it, and `mesh` 1,275 against 24.
- In that city's `small` storm `mesh` spills 301 at the inlet, in bursts, with every regulator dry. The probable cause is that a
  site with pumps is held at its crest like a regulator, so that each run of a station upstream goes over the weir.

The trial run obeys a model's rules on time. A `plant-outage` city is therefore commissioned on its reduced plant, and its local rule spills
more in every storm.

## Where a power cut's loss comes from

The target was half of 12c0ac0's loss. It is missed: `benchmarks/outage_cost.py` gives 39,291 m3 on Lindmere against 12c0ac0's 36,487, and 4,520 against 4,172
on 46 new cities. I took the same cuts apart, on 262807e. Added spill in m3, as the mean of two draws:

| the same sites, at the same time | Lindmere, six storms | 69 generated cities |
| --- | ---: | ---: |
| lose power for 20 minutes | 30,089 | 2,788 |
| only those with actuators do | 26,420 | 2,870 |
| stay alive, and lose their radio for 20 minutes | 840 | 85 |
| only reboot, when the power would return | -1,206 | 85 |

So sites that are cut off, and rule 5, cost nothing measurable. That also answers the idea of an owner dividing its share among its branches: it does so already,
and a perfect answer to lost radios could save only the third row.

The loss is the hardware fail-safe. Sixty seconds after the cut every dead site's gates open. In `cells`, spill reaches 36 m3/s after eight minutes, against 6 without the cut,
and the city's storage falls by 10,000 m3. The plant takes 6 m3/s and is saturated, and the regulators are often among the dead.

| option | added spill in `cells`, `cloudburst` and `one-sided` | verdict |
| --- | --- | --- |
| a gate keeps its position without a heartbeat, and only the float opens it | 31,745 becomes 5,713 | meets the target several times over, but P1 requires the return after 60 s, and all six runs broke P4. Not adopted |
| a rebooted site never leaves its gates to the hardware | 31,745 becomes 31,987 | no gain |
| a site that has lost its parent stores all that it can for 30 minutes | 37,789 becomes 35,524, on a later law and four draws; lower in all twelve runs | 6%. When every radio fails for 20 minutes instead, 2,399 becomes 3,462, and a site cannot tell the two apart. Not adopted |

The last row is about all that live sites can do, because under the local rule they already release no more than the plant treats. A law that stores more also loses more.
Halving the loss therefore needs other hardware or another P1: a battery that carries the controller through the cut, or a fail-safe that holds.
