# Synthetic cities

**Problem.** A control law tuned on Lindmere's six storms would fit them. Tuning, the fault search and the scale tests
need many other cities, from 10 to 24,000 sites, in which any spill comes from scarce treatment and not from a badly
drawn network: no overflow in dry weather, no street flooding without control, and storage that control can use.

## Design

**Sewers by recursive division of a district.** Each manhole drains a rectangle and splits the rest of it in two. Depth
grows with the logarithm of the district's size, and trunk pipes come out long and laterals short. A spanning tree on
a street lattice was considered and not built: a district of 200 sites would be about 20 radio hops deep.

**Size from the top, set levels from the bottom.** Pipes carry a design rain on their impervious area, in commercial
diameters. The ground then rises upstream, so no safety limit is above a rim in its reach. Regulators pass 1.6 to 2.8
times their share of the plant, so the interceptor overflows while district storage is empty, which is the situation
that control improves. Storm intensity is capped at 90% of the design rain. That makes flooding a sign of a fault in
control, and means that these cities say nothing about storms beyond the design of their pipes.

**Small cities are skeletons.** With 1.5 ha at each manhole, a district of three would have a share of about 7 L/s and
a gate of a few centimetres. Below 40 sites a district, the catchments grow instead.

## Measured

On the native plant under `passive`, 40 cities (12 each of 10 and 40 sites, 10 of 240, 4 of 800 and 2 of 2,400), each
through six storms and a dry day: no spill in dry weather, no flooding, and 12% to 82% of each storm's runoff spilled.

River spill in m3 in the `cells` storm. The control law is its first version, before tuning.

| sites, seed | SWMM, passive | passive | local | mesh |
| --- | ---: | ---: | ---: | ---: |
| 10, 1 | 4,670 | 4,689 | 2,584 | 2,407 |
| 10, 2 | 4,990 | 5,077 | 3,882 | 3,892 |
| 30, 3 | 5,970 | 6,039 | 1,711 | 1,247 |
| 60, 4 | 13,060 | 13,381 | 9,910 | 9,666 |
| 240, 1 | 21,700 | 22,195 | 16,600 | 13,608 |
| 240, 2 | 17,910 | 18,015 | 2,350 | 1,217 |

SWMM 5.2.4 ran all six without a warning, with continuity errors within 0.51%. Control avoids from 23% to 93% of the
spill, so one city is a poor guide to another: tune on totals over many.
