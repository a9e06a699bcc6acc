# A tank that fills through its gate is shut too early (CT9)

**Problem.** At the defaults, `hill-town/60/911002/cloudburst` adds 218 to 297 m3 to `passive`'s spill of 2,919, in 7 of 8 radio seeds.
The tank T70 has one link, a gate of 1.05 m, and fills by backwater with under 10 cm of head. Two gauges that may each be off by 5 cm cannot tell that from a release of several hundred L/s, so P4 closes the gate.
The sewer then rises 0.8 m above the tank and the gate opens, closes again as the levels meet, and has used its reversals. The tank ends 0.6 m lower than under `passive`.

| option | this storm | 108 storms in 36 cities with tanks, m3; `passive` 535,918 |
| --- | --- | --: |
| **as it is** | harm in 7 of 8 seeds | 348,132 |
| leave a gate to the model if more water enters than leaves through it in the trial | none in 8 | 351,498 |
| the same, from ten times more | none in 8 | 351,318 |

None of the 108 spills more than `passive` under any option. Such tanks usually help, by keeping their water until the spill below has ended, so leaving them out costs over ten times the harm that it removes.

**Plan.** Commission the fact that a reach has no inflow but through its gates. A rising level there proves a backflow, whatever the gauges' errors.
A zero dry-weather flow does not prove it, since a weir may feed the tank, and the gate would then pass that water with no grant.

**Fixed in the bug round,** by the second row of the table, since [safe depths](safe-depths.md) raised the harm to 390 to 490 m3. It costs the 0.6% of `passive`'s spill that the table shows, and the plan above would win that back.
`test_a_tank_that_fills_through_its_gate_adds_no_river_spill` has this storm.

## The float that trips in Lindmere's `heavy`

At 12,400 s the level behind G_N0458, which is 3% open, jumps by 0.35 m between two decisions and by 0.45 m before the next. The gate needs two minutes for its stroke, so the float opens it, and clears 5 s later. No street floods.
The source of that surge was not traced.
