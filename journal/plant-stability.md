# Keeping an explicit solver stable on real networks

**Problem.** An explicit step needs a node area of about `dt^2 sum(g A / L)`. Hoboken has conduits of 14 cm and, under
surcharge, nodes of 0.1 m2, which would need milliseconds.

## Options

| option | verdict |
| --- | --- |
| shorten the step to fit | a few conduits set the cost of the whole city; not built |
| raise the node areas, as the prototype did | 90 m2 for 2 m of a large pipe at 2.5 s: invented storage; not built |
| an implicit solve over the network | serial elimination, and iteration at every crown; not built |
| **add inertia only where and while a link is stiff** | steady flow and storage stay exact |

Each node publishes a predicted depth and its compliance, `links * dt / area`. A link computes its flow as if the depths
were fixed, and its loop gain, the derivative of that flow times the compliances. If the gain would pass 1.6, the flow
moves only that fraction of the way. For an orifice this is the prototype's formula, which we confirm does not chatter,
but the same few lines serve conduits, weirs, outlets and pumps.

A tiny node must also pass on more in a step than it holds. So transfers are applied first, and the rare negative store
cuts its outflows afterwards. Limiting each link to the stored volume would force 2 m of depth for 1 m3/s.

## What still oscillated

The measure was the sum, over nodes and 5 s samples, of each reversal of depth. Spurious flooding was the symptom.

| change, in order | effect |
| --- | --- |
| the normal-flow limit ends under surcharge by an added term, not a factor: in a level pipe it is 0 | `test1` flooding 12.2% to 0.2% of inflow; `test4` 30% to 6.5% |
| a flow above that limit slows by friction, not at once | `test4` to under 1.7% |
| predict a whole step, not half, and double the compliance | Hoboken's flooding error 11.6% to under 1.7%; reversals 2,306 to 1,158 m |
| a 1% slot above every crown | 1,158 to 854 m |
| a weir's flap gate bounds the relaxed flow, and no longer zeroes it | 1,017 m (after the middle stores) to 92 m |
| predict from the volume, not from the last change of depth | 87 to 45 m; a model with streets above its pipes, 558 to 2 m |

Three of the six are one lesson: any rule that cuts a flow at once is a water hammer, and a small node turns it into
metres of head. The last came from a model outside our set. A manhole that had just spread into a channel 90 m wide
predicted that it would go on rising as in the shaft, and the channel drew it dry.

Predicting two steps with four times the compliance calmed Hoboken further (599 m) and set Astlingen oscillating.

## Wrong guesses

- That a shorter step would cure it. Hoboken still flooded 4.6% too much at 0.1 s; the switches were the cause.
- That the convective term explained the 2% on the EXTRAN examples. Adding it gained 0.03% there and 0.1% on Bellinge,
  and doubled Hoboken's reversals. Without it a backwater curve is 2% too deep at a Froude number of 0.35. It stayed out
  until it was made implicit; see `conduit-momentum.md`.

## What remains

A chain of surcharged conduits, each far shorter than a step, has almost no friction, and its added inertia makes a slow
wave. Twenty conduits of 30 cm, forced to 2.5 s and hit by 5 m of tailwater while dry, still swung by metres after an
hour. Such nodes now get the conduit's section as their least area, and the step rule gives a network of them 0.5 s.
They follow a ramp of an hour within 15 cm at 2.5 s. For the sudden case see `short-conduit-chains.md`.
