# A spill after a wrong value started too early

**Found by** the independent test of the store.

**How it showed.** A register was 256 litres too high for 100 s. The next spill, of 120 s, had a duration of 560 s.

**Cause.** Its first step may be the return of that value, so it is a lower bound. The report ignored the logged start of any such step.

**Fix.** The booked part starts at the logged start. The unknown row still covers the time before it.

**Test.** `Metering.ASpillAfterAWrongValueKeepsItsStart`.
