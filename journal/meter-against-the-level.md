# A plausible wrong value in dry weather was booked as a spill

**Found by** the independent test of the connectors.

**How it showed.** A register that rose by 65,536 litres for good, or from 0 and back, left an exact row of 65.5 m3 in `spills.csv`, with the level a metre under the crest.

**Cause.** The site compared the meter with its level in one direction only, to find a stall.

**Fix.** Commissioning gives the depth under which nothing feeds the outfall. A first step under it is logged as a jump, with an alarm. The site waits 15 minutes
and not `refresh_s`, so that a logger which is slower than its configuration keeps its last step.

**Test.** `Metering.AStepWhileTheLevelIsFarBelow*`, `AGaugeThatReadsTooLow*`, `TheLevelDisputesNoStep*` and `FieldDevices.TheLevelExposesAPlausibleJump*`.

**Cost.** A gauge that reads far too low, or a source that the model lacks, makes each spill's first step unknown. A site needs `apply` to get the depth.
