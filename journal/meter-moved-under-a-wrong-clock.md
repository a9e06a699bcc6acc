# A move under a wrong clock doubled a spill

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by.** The independent test of the connectors.

**How it showed.** A site whose clock was 30 minutes ahead logged 60 m3. After a move and 30 m3 more, the total was 150 m3.

**Cause.** The two sites' boots were ordered by their clocks alone.

**Fix.** The counts order them too. A step across a boot books nothing that another site saw the meter count, and a boot that continues another's count follows it.

**Test.** `MovedMeter.AClockThatIsAheadAtTheOldSiteDoublesNothing` and `LateRecordsFromAClockThatIsAhead*`.

**Cost.** After a reset, the historian reads a moved meter's logs again at each rise, until its count passes that at the other site's last boot.

## A regression

The independent test of that fix found that counts repeat after a reset or a wrap. The rule then cut true water, even from a past spill: 60 m3 of 100 were left.
It now applies only to a boot that ends at exactly the new reading (`ACountThatRepeatsAtTheNewSiteErasesNoEarlierSpill`).

## The general case

That left up to 165 m3 booked for 95 (`NoErrorOfAClockDoublesASpillThatBothSitesSee`). A step now books only what lies above the counts that another site saw in the
first 24 hours of a boot, and is marked. The rule is off where counts can repeat: within two days of a fall or a wrap in either log, or of a new count from 0.

**Cost.** A reset or a wrap that happens between the two sites' readings makes true water unknown. Under a wrong clock both sites can yield the same step: 35 m3 of those 95 were left, as a lower bound.

**Left at that time,** and since settled by the [suspect class](meter-interval-classes.md). A new site that starts at 0 after the old one has counted has the records of a PLC that counts from 0, which is plain use
(`AFirstSpillThatBothSitesSeeIsBookedOnceUnderAClockThatIsAhead`). Only a clock's offset in the log could tell them apart.
