# Gates were metered by the wrong outlet, or too low

**Found by** the independent test of studies. P4 broke with no fault in two small cities.

| symptom | cause | fix |
| --- | --- | --- |
| A tank with gates into two nodes released 110 L/s on a holding of 20. | The first gate's outlet was backed up, so both opened to let water in. | The gate with the lowest outlet decides that. Each gate is metered at its own position and tailwater. |
| An open bottom orifice passed 6 L/s on a holding of 0. | The first step of the outflow table was five times the dry-weather depth, and gave 2 L/s. | Under a waiver, the estimate is at least the dry-weather flow, scaled by the head. |

**Tests.** `GateGroupTest`.
