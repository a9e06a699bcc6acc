# A pause of days just after a spill reported days of spill (XT6)

**Found by** a tester.

**How it showed.** A spill of 300 s and a pause of three days gave a duration of 177,795 s and a 12/24 count of 3, as complete.

**Cause.** A stop is dated back to the last count, but a record's age ends at 22.75 hours. The report took the stop's date as the spill's end.

**Fix.** A spill ends no later than its last reading with a volume. That also repairs stored logs, which a wider age in the record would not.

**Test.** `Metering.APauseOfDaysBeforeTheStopDoesNotLengthenASpill`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.
