# A restart in a spill lost what an earlier reset had taken off

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by.** The independent test of the PLC connector.

**How it showed.** After a reset at 100 m3, a later spill of 300 m3 with a restart in it was booked as 200 m3.

**Cause.** Any rise across a boot that exceeded the last fall was taken for the old count being added to the offset, however long the meter
had counted since.

**Fix.** That correction makes the offset positive, or 0 after negative readings. A boot's first reading now states the offset's sign, which rules it
out for an unchanged map. I first accepted only a rise of exactly the fall. A deployment test that corrects the offset while 20 L spill then booked
105 m3 too much.

**Test.** `Metering.ARestartInASpillAfterAResetLosesNothing`.
