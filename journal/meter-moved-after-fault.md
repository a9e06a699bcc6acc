# A move or a new name still doubled a meter

**Status.** Partly replaced. One replay now orders all of a meter's readings; see [meter-interval-classes](meter-interval-classes.md) and [meter-checkpoints](meter-checkpoints.md).

**Found by.** The independent test of the changes to meters.

**How it showed.** If the old site's register showed 0 before the move, 100 m3 were booked twice. The new site also trusted a meter that had
failed. Renaming an outfall booked its past again as an exact spill.

**Cause.** The new site took over only the last reading, and totalisers are matched by their node's name.

**Fix.** It takes over the ledger's state too. `apply` flags a register that it knows under a name which has left the model, and its first
reading books nothing.

**Test.** `MovedMeter.TheNewSiteInheritsTheOldOnesFallAndSuspicion` and `test_a_renamed_outfall_does_not_book_its_past_again`.
