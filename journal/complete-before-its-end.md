# A return was complete before a reading had confirmed its end (PG2)

**Found by** a tester. The first fix only made such a row `provisional`; see [undated-water](undated-water.md).

**How it showed.** A return said `complete` although the last reading was 5 minutes before its end. The site had failed in that time, so the same period was later incomplete for good.

**Cause.** A site that has not been reported down counted as a witness. That report can take 19 minutes.

**Fix.** A period with a given end is incomplete until a reading follows that end. In a period that reaches the present, a complete row ends at its outfall's last reading, with the coverage and rain of that time.
So a complete row never covers time without a reading.

**Rejected, by reasoning.** Making every report up to the present incomplete would leave that column without any meaning there.

**Cost.** `to_utc` can differ between the rows of a report up to the present, by up to 15 minutes.

**A changed test.** `PeriodReport.APeriodWhoseEndNoReadingConfirmsIsProvisional` pinned `complete` true for such a period. It now expects false, and its name ends in `AndIncomplete`. `ARowUpToThePresentEndsAtItsLastReading` is new.
Each new test was seen to fail with the fix undone.
