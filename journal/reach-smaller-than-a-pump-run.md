# A reach that one pump fills in seconds

**Found by** a sweep of 460 storms in 46 new cities at the defaults. In `hill-town/50/661001` the float tripped in 5 of 10 storms, with no fault.

**Cause.** A gate with a reach of 19 m3 lay below a pump of 512 L/s. The pump started against the shut gate, whose stroke is 90 s, and filled the reach in under 40 s.
The rule for reaches that fill before a gate can respond used only the trial's flows, which are means over 4 minutes and so hide a pump's run.

**Fix.** That rule's minute also applies to the largest pump upstream. It needs no new constant.

| 240 storms in 80 new cities of 50 sites, with many pumps | float trips | actuators left to the model | spill; `passive` 2,466,257 m3 |
| --- | --: | --: | --: |
| before | 7 | 147 | 1,768,848 |
| after | 0 | 163 | 1,771,829 |

Lindmere has no such gate.

**Test.** `test_a_gate_whose_reach_one_pump_fills_trips_no_float`.
