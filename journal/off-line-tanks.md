# Four kinds of harm at off-line tanks

| found by | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| the sweep | `hill-town/60/70022/patch` adds 299 m3 of spill | A tank that fills backwards shut its gate between two pulses. Its drive then lacked the travel to open and close again, so it stayed shut for an hour beside a spilling overflow. | A rested drive opens for a backflow while the tank is half empty. | `test_a_tank_that_fills_through_its_gate_adds_no_river_spill` |
| the independent test of studies | 365 m3 of dry-weather overflow | A gate held its level above the weir into a tank whose pump was left to the model, and discharged below the gate. | `find_bypass_objection` leaves that gate to the model too. | `NoGateDivertsWaterToAPump` |
| the same | 0.01 L/s of dry-weather flow brings back [the full tank](pumped-tank-stays-full.md) | Any dry-weather flow made a well a main station. | The flows are compared with the pump's capacity. | `ASmallDryWeatherFlowDoesNot` |
| the same | 114 m3 of flooding | The 4 h rule left a tank's pump to its floats. Its gate then held the level above the start depth, and the pump filled the well below. | `find_bypass_objection` covers a pump at the site too. | `NoGateStartsAPumpOfItsSite` |

**A failed attempt.** Opening for a backflow at any depth broke P4 in fault seed 50000327: the tank overfilled, and the water swung back through the open gate.

**Cost.** The second fix gives up that gate's storage.
