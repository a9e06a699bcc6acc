# Meter faults that the readings cannot show

**Status.** No longer open. [meter-interval-classes](meter-interval-classes.md) reports such intervals as suspect, and [meter-quality](meter-quality.md) adds the signals that tell two of them apart.

Each open fault has the same samples as a history with another true volume, so no rule on them is right for both. `MeteringKnownBugs` has the tests.

| fault | has the readings of | to mark it would also mark |
| --- | --- | --- |
| a plausible wrong value that never ends | a spill within one refresh | every short spill |
| a wrong value within a spill | a surge, and then a restored count | true water before any restored count |
| a count that is restored to its value before a spill of one step | a wrong value that ends | nothing: it is marked, and to book it would book the wrong value |
| a wrong value on a count of 0 | a spill of one step, and then a reset | that spill, which a reset must not erase |
| a low value that moves with the count, and ends | a restored count and two spills | the first larger step after any restored count |
| a first reset that a spill makes up for in an outage | a smaller spill | every spill across a restart |
| a dead meter where no level shows a head | a dry overflow | all dry weather |
| a spill's first step onto a "no value" pattern | that pattern as an error code | nothing: it is marked |
| an upgrade from 12c0ac0 after a reset, since that release stored no reading | a reset during the upgrade | nothing: it is marked |
| a clock that is set forward across a reboot | an outage of that length | the same |

One fix was built and dropped. It took a fall off an earlier step that had over twice the flow of its neighbours. That gave the true total for a wrong value within a spill,
but took 56 m3 off a step that had no fault in seed 6 of `fault_search --devices --family standard`.

A running controller does see the step of its clock. Taking it off the duration was rejected: a machine that boots at its last saved time makes up a true outage by that step.

`meter-against-the-level.md`, `meter-spike.md` and `meter-rise-in-an-outage.md` narrow the first five rows.
