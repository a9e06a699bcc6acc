# A wrong value within a spill stayed booked, and a true last count was retracted

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by** the tests of meters, and `fault_search --devices`, seeds 72000607 and 92001449.

**How it showed.** A register that was off by 65,536 litres for 400 s of a spill of 36 m3 booked about 100 m3, in either direction. A restored count that took off one count made the last count of a spill unknown.

**Cause.** A step was retracted only if it started a spill and the next one reversed it exactly. Each late count of a fading spill starts a spill too.

**Fix.** `SpikeMatcher` retracts a step of over eight times its neighbours that an observed fall matches. A step that continues the last one at under 2 L/s is kept.

**Test.** `Metering.AWrongValueWithinASpill*`, `TheEndOfALowValue*`, `ARestoredCountDoesNotRetract*`, `MovedMeter.ASpikeIsMatched*`, and both seeds.

**Cost.** A true surge that a restored count equals becomes unknown, in 6 of 200,000 seeds of `MeteringProperty`; the first is 40915. So does one in seed 149829 of `RegisterProperty`, before a hidden wrap. A historian that starts within a day of a meter's fall reads that site's log once.

**Failed attempt.** A ratio of four, with any fall and a tolerance of half the step, marked true water in 13 of 20,000 seeds.

**Left at that time,** and since settled by the [suspect class](meter-interval-classes.md). A spill of one step that a restored count takes off, as in seed 192001257, stays unknown: to keep it would count a flickering last digit as a spill.
