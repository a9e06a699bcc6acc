# A move under a wrong clock doubled a spill

**Found by.** The independent test of the connectors.

**How it showed.** A site whose clock was 30 minutes ahead logged 60 m3. After a move and 30 m3 more, the total was 150 m3.

**Cause.** The two sites' boots were ordered by their clocks alone.

**Fix.** The counts order them too. A step across a boot books nothing that another site saw the meter count, and a boot that continues another's count follows it.

**Test.** `MovedMeter.AClockThatIsAheadAtTheOldSiteDoublesNothing` and `LateRecordsFromAClockThatIsAhead*`.

**Cost.** After a reset, the historian reads a moved meter's logs again at each rise, until its count passes that at the other site's last boot.

## A regression, and what is left

The independent test of that fix found that counts repeat after a reset or a wrap. The rule then cut true water, even from a past spill: 60 m3 of 100 were left.
It now applies only to a boot that ends at exactly the new reading (`ACountThatRepeatsAtTheNewSiteErasesNoEarlierSpill`).
`LateRecordsFromAClockThatIsAheadDoubleNothing` is therefore an expected failure: its records are also those of a reset under right clocks.
