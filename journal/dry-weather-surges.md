# Draining gates overflow in dry weather

**Found by** running `steep-gates-drain-too-far` with other radio seeds. It is not fixed.

**Cause**, in the one run that was traced. Gates in series opened together, and sent 0.8 m3/s toward an overflow that passes 0.27. Each reach between them offered its own free volume,
so no grant bound the sum, and the last one filled and passed its inflow.

| variant | of 32 seeds, those that overflow | m3 |
| --- | --: | --: |
| before | 11 | 267 |
| wells store less, as in all rows below | 9 | 205 |
| the dry range does not cap the pressure for 12 h after a storm | 7 | 212 |
| unused least demand is left out of the forecast | 13 | 142 |
| a holder's shortfall is limited by its free volume | 8 | 130 |
| every holder keeps volume for pump runs | 10 | 129 |
| **an opening adds at most 30% to the flow** | 4 | 23 |
| the same, after unrelated changes | 9 | 127 |
| all five | 16 | 177 |

The steps are kept: they cost no spill, and gave the two smallest volumes. The scatter is as large as their effect.
