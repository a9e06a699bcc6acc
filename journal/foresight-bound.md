# How much spill can be avoided at all

**Status.** Partly replaced. The bounds remain, but [linear-program](linear-program.md) replaced the search.

A prototype's maximum flow, with every pipe fillable and instant travel, gave 256,943 m3 over Lindmere's six storms, where
the best rule spills about 590,000. Counting only level pools gave 499,192, which is no bound, because flowing water is
stored too. The aim was to narrow that gap from both sides without giving up the guarantee. Figures are in m3.

## From below

| model | `cells` | `heavy` | room |
| --- | ---: | ---: | ---: |
| The prototype | 22,409 | 206,258 | 244,000 |
| One reservoir for each overflow, every node to its safety limit | 14,207 | 199,332 | 250,700 |
| A reservoir behind each actuator, filled from below only as far as backwater reaches | 15,275 | 199,332 | double-counted |
| Plus window means over 1 h; pool and flowing volumes added | 12,877 | 202,295 | 242,700 |
| Plus one backwater curve for each pipe instead of that sum | 18,760 | 214,572 | 230,400 |
| Plus overflows no higher than 0.1 m over the crest or their passive peak | 22,599 | | 226,400 |
| Plus the storage that both plants add to the drawing: **the bound** | 18,042 | 197,926 | 247,100 |
| The loose bound with that storage | 16,731 | 180,457 | |

**Window means.** A steep pipe cannot be filled from below, but a gate above it can fill it for a moment, so no limit on its
instantaneous volume is true. The constraints are linear, though, so the moving average of any feasible flow is feasible for
the moving average of the inflow. Over a window W a pipe passes at most the inflow plus all the storage upstream divided
by W. The area at normal depth is concave in the flow, so that limits its mean volume. Every W gives a bound. A long one
leaves less room and flattens the storm: on `heavy`, 213,311 at 30 min, 214,572 at 1 h and 208,683 at 2 h. The program takes
the highest of 30 min, 1 h and the loose bound.

**The first tightening was looser than the loose bound** (133,651 on `heavy`). The manhole below each gate has no site, so
its level was taken as its rim, and the whole district behind the gate then counted as fillable from the interceptor. Backwater
now takes the level of the next confluence.

**The drawn geometry was not a bound for the plants.** On a generated city, `equal-filling` stored more than the bound's
whole room. SWMM gives each side orifice 30 m of channel, and the slot above each crown holds water; the native plant does
the same. Counting both gave back most of the tightening: the six storms' bound is 239,169, against 209,365 for the loose one on
the same storage, and is below the prototype's figure, which omits that storage. A test now checks on six generated cities that
`equal-filling` neither spills less than the bound nor stores more than its room.

The bound rests on steady backwater curves, and on 1.25 times Manning's flow as a pipe's capacity. It is tested, not proved,
against the dynamic plants.

**Why it stays loose.** It still lets every pipe carry its peak flow all the time, and lets water arrive at the plant at
once. On `cells` the plant idles for about 30,000 m3 under any policy, while the first runoff is still on its way. Charging
travel time needs a linear programme instead of a maximum flow, and is the next step.

## From above

A free schedule for 780 actuators is far too large to search at a second for each run. The search instead shifts
`equal-filling`'s targets at each overflow, for its own gate and for its district, over 8 segments of the storm, and scales 7
gains. It keeps a random move that lowers the overflow without more flooding or trips, repeats it while it helps, and tries
it in reverse if it fails at once.

With 250 runs a storm on the native plant:

| storm | `equal-filling` | searched | bound |
| --- | ---: | ---: | ---: |
| `cells` | 85,495 | 84,331 | 18,042 |
| `cloudburst` | 2,545 | 517 | 0 |
| `double-peak` | 58,103 | 51,758 | 0 |
| `frontal` | 91,104 | 87,209 | 6,062 |
| `heavy` | 285,179 | 281,707 | 197,926 |
| `one-sided` | 63,033 | 54,778 | 17,140 |
| total | 585,459 | 560,299 | 239,169 |

Foresight buys 4.3% here, and some of that is luck in a chaotic objective, though the plant really does follow the schedule.
The search is local, keeps the wear limit and has not converged, so the optimum lies somewhere below 560,299. Much of the gap is
the bound's: it counts 247,000 m3 of room, and `equal-filling` stores at most 213,000.

The search was not repeated on the final law. On `ff8350b`, `equal-filling` spills 582,957 m3 and `mesh` 543,675, which is under
the searched total above. The bounds are unchanged.
