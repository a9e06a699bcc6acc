# A lost datagram cost a new site its first epoch

**Status.** Partly replaced. [epochs-and-clocks](epochs-and-clocks.md) has today's rule for epochs, in which a clock only raises one.

**Found by** the independent test of the operator's tools.

Under 30% loss, 11 of 30 new sites took an epoch from the clock, in which a site does not measure its gauges' offsets.

**Cause.** The historian answered "new" once, and took the same boot's repeat for another boot.

**Fix.** The request carries the time of its boot, and that boot gets the same answer again. A clock that is not set sends 0, which matches nothing.

**Test.** `P2OnlyTheBootWhoseAnswerWasLostGetsEpochOneAgain`.
