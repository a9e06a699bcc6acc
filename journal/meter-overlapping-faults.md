# Overlapping meter faults booked or lost water

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by.** `RegisterProperty`, a new property test over register types, and the device search with faults of up to an hour.

**How it showed.** 3,624 of the first 10,000 seeds failed, 125 of them with water that never spilled. In device seed 100000102, a PLC showed
0 and returned to a saved count, and 32,292 m3 were booked.

**Cause.** Most lacked one sample: a stop is dated a sample after its reading, and the unknown row started there. The others were a negative
count on a float; a 0 in the middle of a signed range; error codes next to a sentinel; a sentinel within the recent rise of a small meter; a
step from one placeholder to another that passed for an exact return; and a return below the old count, which passed for a reset and a
spill.

**Fix.** Each of those is now no count, or an unknown step. The first rise after a fall is unknown if it gives back over three quarters of
it. That part is a judgement: a PLC that has saved less of its count gives the readings of a reset and a spill.

**Test.** `RegisterProperty` and `Metering.AReturnFromZeroToASavedCountIsNotBooked`. The search's checker now excuses the time between a
fall and a return only if `spills.csv` marks it, and a restored count only if water can have hidden it. It accepts two more causes for a mark: the step that ends a small meter's rest on 0,
and a rise across an outage with over 30 minutes between the readings.

**What is left.** Ten of the first 100,000 seeds then failed. In 26505 a step from -1 to 0 across a boot passed for counting, and the return booked
1,497 m3; that is fixed. Two book up to 6 m3 for a false 0 that passes for a wrap, and seven lack up to 44 m3 beyond their marks. Not all of those
were traced. `RegisterKnownBugs` has three of them.
