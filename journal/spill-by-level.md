# The level as evidence of a spill

**Problem.** An overflow without a meter spilled 1,433 m3 at 2.23 m over a crest of 2.03 m, with no alarm, duration or count. A dead meter read as no spill unless the head reached 5 cm, which a tank that spills over its rim never has.

**Decision.** One `CrestMonitor` serves both. Its threshold is the crest less one standard deviation of the gauge's noise, and a counter that saturates at six samples debounces it.

| threshold | water exactly at the crest | why not |
| --- | --- | --- |
| the crest | half of the samples pass, so the counter walks at random and splits the spill | |
| 4 standard deviations under it, every sample | holds | each slow rise and recession of a healthy meter's spill would be unknown |
| 1 standard deviation under it, debounced (chosen) | 84% pass. Two hours at a rim were one spill in `NoiseAtARimDoesNotSplitTheSpill` | 3 standard deviations under the crest gave no mark in 11 hours |

The first two rows are reasoned, not measured.

A level record describes the interval **before** it. With start and stop records, a lost stop or a crash would have prolonged a spill or a dry spell; this way it leaves the interval unknown.
The records are of the kind `overflow`, so coverage, silence and the dashboard needed no second path.

Between the lowest sill and the highest tide the level decides nothing, and a low level rules nothing out if the outfall has another source. Both are logged as `no_level`, not as no spill.
A volume from a weir equation was not built: the crest's length and coefficient are the model's guesses, and the result would pass for a measurement.

**What it costs.** A healthy meter is marked too if the level rests at the crest after a spill. In `fault_search --devices` seed 185000079, one of four spilling outfalls had such intervals, with a meter that counts 0.1 m3.
