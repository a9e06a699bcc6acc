# One datagram of samples for each machine

## Problem

At speed 60, 50 machines missed 0.02% of deadlines and 250 scattered ones 1.8%, while the plant used a quarter of a core. 1,000
machines missed 1.4% at speed 40, against a target of 1%. Actuator sites, which are served first, answered within 2.55 s at p99,
and 95% of the misses were on the machines that were served last. So a round of 2,400 datagrams probably took nearly its whole
period to leave the plant's machine.

## Options

| option | verdict |
| --- | --- |
| Order each round by machine | Helps where the network batches packets for each peer, as the test network's tunnel seems to. |
| UDP segmentation offload | Needs one destination port, and each site has its own. |
| One sealed message for each machine | Its launcher would need the sites' keys, and could forge samples. |
| Order by machine, and concatenate the sealed datagrams; the launcher unpacks them | Chosen. It needs no key, and forwards only to its own sites. Frames still go straight to neighbours. |

Launchers' reports are also no longer answered before the end of the run, which saves up to 1,000 datagrams a second.

## Measured

1,000 launchers ran on 125 machines of one core, and the plant and the historian on one of 8. The plant's machine thus handled
the datagrams of 1,000 machines, at 2.4 sites each, but had only 125 network peers. The first 30 minutes of `cells`, one run each:

| variant | speed | deadlines missed | latency p50, p99, s | datagrams sent by the plant's machine |
| --- | ---: | ---: | --- | ---: |
| `4e84ad9` | 60 | 0.30% | 2.1, 3.95 | 1,071,000 |
| ordered and bundled | 60 | 0.001% | 1.7, 3.25 | 464,000 |
| `4e84ad9` | 90 | 20.4% | 3.5, 7.1 | 1,060,000 |
| ordered only | 90 | 0.29% | 2.35, 4.45 | 1,053,000 |
| ordered and bundled | 90 | 0.086% | 2.4, 4.3 | 455,000 |

Both new variants also have the changes of cluster-wakeups.md and cluster-plant-commits.md. So bundling by itself removes 57% of
the datagrams and 70% of the remaining misses, and the larger gain came with the order. We had expected the reverse.

The whole storm at speed 60 then missed 0.005%, and spilled 87,364 m3 against the simulator's 87,253. It was not repeated on
1,000 real machines. The median latency is still four times that of one machine; the tunnel's process used two thirds of a core.

The plant's CPU rose by 16 to 26%, probably because it now sleeps between 1,000 groups a period instead of 150.
