# A gate's opening in a rest counted as wear at the wake (FD4)

**Found by** the prototype of safe depths: `culvert-1005` broke P4 16 times, with handovers that had no cause.

**Cause.** Wear is judged from the position at each decision, and no decision records it while the mesh rests. The hardware's opening at the start of a rest was therefore dated at the wake, hours later, and the site deferred its takeover.

**Fix.** A move across a pause of the decisions is dated one stroke after the start of that pause, since only the hardware has the gate then. Recording the position at rest would have kept every resting site sampling.

**Test.** `GateWearTest.AnOpeningAtTheStartOfARestIsNoWearAtTheWake`. The twelve towns of `scenarios/cloudbursts` have no violation.
