# Checking labels, readings and offers against the true state

## Problem

P4 skipped every minute that a controller had labelled `safety` or `override`. With all releases rewritten to 100 m3/s under
`safety`, it held. P1 compared `max_depth_m` with the reading that the command claimed. An offer was compared with the volume
of an empty reach, or with the pipes that enter it.

## What a site's true inflow is

| option | why not, or why |
| --- | --- |
| the flow in the pipes that enter the node | it includes the stored water that drains from those pipes, so every release would be its own inflow. Not built |
| the change of all water in the reach | after a storm the moving water drains while the pool is still full, and would count as drawdown. It also needs a sum over every store each minute, on both plants. Not built |
| the release plus the change of a level pool at the true depth | chosen. It needs only depths, and is exact between any two visits to the same level |

The audit has its own geometry: a minimax search gives each node's lowest level of escape to treatment and to the river, and a
priority flood from the site gives the pool and its crest. On Lindmere's 783 owners, its full depth is within 5 cm of
commissioning's at 782, and its pools summed to 217,880 m3 against 208,710. The first version flooded through other sites'
gates and doubled the pools of small cities (2,723 against 1,365 m3); it now stops there.

A release row grew from 16 to 24 bytes. Depths of all sites are stored only when they move by 5% of the limit. With the
acknowledgements, a Lindmere day's evidence went from 48 to 60 MB.

## What it found

Against the law that chose its own label, on Lindmere's `cells` storm: 1,430 violations with the first version, and 995 after the
corrections below and the smaller pools. The first ten all opened 0.3 to 0.95 m under the full depth. In generated cities
of mixed traits, the plant inlet offered up to three times its outlet.

## Corrections

- One undriven actuator made the whole site's minute `hardware`. An actuator that commissioning leaves to the model would have
  exempted its neighbours for ever. A row now has the fraction of its flow that takes no grant.
- A gate that rests open passes the cycle of a pump upstream, which P4 tolerates at the pump. It gets the same volume, but only
  if it was fully open when the excess began.
- A level pool does not see backwater at storm flow, so commissioning may lower the full depth. Unbounded, that would let it
  declare every site full. Half is a judgement, not a measurement.
- A second override with the same setting needs no new command, so the exemption has to follow the orders and not the commands.

The band of 0.3 m or 15% is also a judgement: gates were known to hold 0.16 to 0.28 m under their limit, and releases under
0.8 of the limit were the complaint.
