# Spill that no actuator can reach

## Problem

On a year of Bellinge, "left to gain" was 47,371 m3, more than all the spill below any actuator. The estimate is a linear program in
steps of 10 minutes, whose outlets pass their capacity at any level. It therefore spills less than `passive` even where nothing
can move. On Lindmere every overflow has a gate, which hid this.

## Options

Bellinge's storm of 24 h, in m3: `passive` spills 10,908 and `mesh` 10,940.

| option | beyond reach | estimate | finding |
| --- | ---: | ---: | --- |
| as it was | | 5,755 | 5,184 left to gain |
| Reach spreads downstream and by backwater, repeatedly | 1,592 | 5,755 | In a surcharged town everything touches everything. An outfall that control changes by 2 m3 of 4,004 counted as reached. |
| Backwater only from an actuator's own site; the estimate is at least the rest | 5,768 | 5,768 | Computed, not run: it then claims that all 5,140 within reach can be saved. |
| **The same reach; add back what the program saves beyond it** | 5,768 | 8,816 | 2,124 left to gain |

The amount to add back is the true spill beyond reach less the program's, which is solved once more with every reached node as a sink.
A first attempt zeroed the reached nodes' inflows instead. The water from outside then spilled inside, and on Astlingen the
program's figure was 71,223 against a true 23,711, so nothing was added.

Lindmere's `heavy` and `cloudburst` have no spill beyond reach and do not change. Astlingen's estimate rises from 75,013 to 76,529.
Relieving a trunk can lower the spill of a branch without an actuator; the estimate now ignores that.

## Clean water and trickles

The same study counted a pond's outlet 366 times in a year. `check` now names a river outfall to which runoff drains by its usual route
while no dry-weather flow does. "No dry-weather flow anywhere upstream" was tried first, and finds one of Bellinge's three, because
overflows also feed the other two. The 12/24 count ignores flows under 1 L/s, interval by interval: the mean of a whole discharge would
count a storm within a long trickle either not at all or every day.

Over 8,760 h of gauge 5427 from 29 June 2012, `passive` spills 133,918 m3 and the estimate is 124,697. The two outlets that `check` names flow
for 5,127 and 5,820 h, and count 167 and 150 spills.

## An open gate

A test of studies found much of a tank's spill "left to gain" although its only gate is open and discharges freely. Every
actuator's site counted as within reach, but such a gate can only pass less, which helps only below it. Its site is now beyond reach
unless a rule moves the gate. The test is `test_nothing_is_left_to_gain_where_an_open_gate_is_optimal`.

With a tank of 4 m3 upstream, the same tank still showed 56% left to gain. Adding back the program's whole error without control cures
that, but overcorrects: on Astlingen and Lindmere's `cloudburst` a policy then spills less than the estimate. It is not in.

The gain now has a limit that needs no program. Where no actuator can pass more than under `passive`, spill falls only by what those upstream withhold.
In each period of spill that is at most an actuator's flow since the previous one, and at most the storage behind it unless the water has another route.
The test is `test_little_is_left_to_gain_from_a_small_tank_upstream`. Within that limit the estimate is still optimistic.
