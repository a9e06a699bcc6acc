# A new meter took a moved meter's identity

**Found by.** The independent test of the operator's tools.

**How it showed.** One `apply` renamed and moved a meter and mapped a new one, both with offset 0. 200 m3 were booked for 100.

**Cause.** The first candidate won the match. The other counted as new, and its first reading was booked whole.

**Fix.** A new meter that can be a moved one gets a revision, and the historian books a first reading only under revision 0.

**Test.** `MeterIdentity.ANewMeterHasARevisionOnlyIfItCanBeAMovedOne` and `MovedMeter.TheFirstReadingOfARevisionBooksNoWaterWithoutAnEarlierOne`.

**Cost.** What such a meter counts before its first reading is unknown.
