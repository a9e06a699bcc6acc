# After a clock was set back, old rain was the last hour's (XC3)

**Found by** a tester.

**How it showed.** 80 minutes after the last tip, the dashboard and SCADA showed "at least 10 mm" in the last hour.

**Cause.** The present boot's lead was applied to the records of earlier boots.

**Fix.** Each record is dated by the stored lead of its own boot. If a boot was never measured and its records follow the next boot's, they are left out, and the total is a lower bound.

**Cost.** One query for each earlier boot among a gauge's records of the last hour.

**Test.** `PeriodReport.TheLastHoursRainIsDatedByTheClockOfItsOwnBoot`.
Each new test was seen to fail with the fix undone. The tester's script exits 0 with it.
