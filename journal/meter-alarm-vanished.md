# A meter fault left the alarm list unacknowledged

**Status.** Fixed. [meter-alarm-repeated](meter-alarm-repeated.md) fixed the open case.

**Found by.** The independent test of orders.

**How it showed.** After a meter's reset while its controller was off, the alarm vanished after 15 minutes.

**Cause.** The dashboard derives that alarm from the ledger, and derived no returned occurrence.

**Fix.** It does, unless the controller's own alarm covered the step.

**Tests.** `DashboardTest.AMeterFaultThatOnlyTheHistorianSawStaysListedAsReturned`.

## A clock that was ahead raised the alarm again

**Found by.** The independent test of this fix. An acknowledged `meter_fault` came back when it cleared, dated a day later.

**Cause.** The ledger's date, on the site's clock, was compared with corrected times.

**Fix.** Both comparisons add the clock's lead.

**Test.** `DashboardTest.AClockThatIsAheadNeitherRepeatsNorProlongsAMeterFault`.

**Open.** The alarm comes back if the clock is corrected before true time reaches the step's date, since the ledger does not store the lead.
`DashboardTest.CorrectingAClockRepeatsNoMeterFault` is the expected failure.
