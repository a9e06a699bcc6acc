# Steep conduits are split inside the plants

## Problem

Both plants take a conduit's volume from its end depths. Behind a shut gate, one that falls five diameters stored 3.8 times what it does when split in
twenty ([plant-storage.md](plant-storage.md)). That flatters control.

## Which conduits

A script compared that formula with the true level pool at each driven site's limit, for circular conduits.

| city | conduits | fall over 2 diameters | pools, true, m3 | excess | largest of one conduit, m3 |
| --- | ---: | ---: | ---: | ---: | ---: |
| Lindmere | 2,400 | 1,626 | 135,856 | 6% | 94 |
| `mixed`, 240 sites | 263 | 2 | 19,929 | 0% | 1 |
| `steep`, 240 sites | 273 | 208 | 6,402 | 25% | 511 |
| `hill-town`, 240 sites | 243 | 192 | 4,833 | 30% | 386 |

| option | finding |
| --- | --- |
| A level pool in the native solver | Built earlier. SWMM keeps the error, so the plants disagreed. |
| Split every conduit that falls over 2 diameters | Not built. It takes two thirds of Lindmere's conduits, most of which never hold a pool. |
| Split where the excess is over a fifth of its own pool | Not built. It takes 362 of Lindmere's, for 7,482 m3. |
| **Split the worst, until the excess is under a tenth of all pools** | The largest errors go first, and a city whose total is good keeps the model that was calibrated. |

The tenth is a judgement, made knowing that Lindmere has 6%. So Lindmere's pools are still about 8,000 m3 too large on both plants, and one small
pool among many can still be off by a factor. Lower `kMaxExcessFraction` to trade agreement with SWMM's references for that.

## Where

Splitting in the model reader, as conduit gates do, would add nodes to `nodes.csv`, the totalisers, deployments and siting's candidates, and the runs of
earlier releases would no longer match their scenarios. So the pieces exist only inside each plant. The native one runs a larger city behind
`SplitHydraulics`, and SWMM gets them in its copy of the input.

## Effect

River spill on the native plant, before and after. Generated cities have 60 sites, the storm `cells` and no storage trial.

| model | `passive` | `mesh` |
| --- | --- | --- |
| Lindmere's `cloudburst`; the public models; the Astlingen, Bellinge and gated Hoboken scenarios | unchanged | not run |
| `mixed`, `flat`, `deep` and `hill-town`, two seeds each | unchanged | unchanged |
| `steep`, seed 1 | 8,685 to 8,688 m3 | 7,187 to 7,307 m3 |
| `steep`, seed 2 | 5,362 to 5,365 m3 | 4,038 to 4,095 m3 |
| `pumps-out-of-starts` | 615 to 802 m3 | not run |
| `spiking-sensors` | 7,627 to 7,653 m3 | not run |
