# A tank was throttled while the inlet was empty

**Found by** the independent test of studies: `empty-inlet-offers-no-volume` and `slow-gate-adds-spill` spilled more than without control.

| cause | fix | test |
| --- | --- | --- |
| Noise in an empty node is clipped at zero, and each estimate of zero withdrew the free volume for 2 minutes. | Up to 5 zeros in a row count as noise, if the node has read empty before. | `P4AnEmptyNodeOffers` |
| Demand followed a forecast that lags the onset of a storm by minutes: 25 L/s at a gate that passed 166. | Open gates demand what they pass, at pressure 0. | `OpenGatesDemandWhatTheyPass` |
| Two lost reports cut a loan to twice the share, about every 7 minutes. The gate closed, and waited to reverse. | A branch keeps its last release until a loan would outlast its waiver. | `ALoanOutlastsAFewLostReports` |

The first case did harm with 12 of 12 radio seeds, with 3 of 12 after two fixes, and with 0 of 24 after all three. The second passes with 12 of 12.

**Cost.** A gauge that fails to zero in an empty node backs offers for 50 s more. A dead branch's loan ends up to 2 minutes later.
