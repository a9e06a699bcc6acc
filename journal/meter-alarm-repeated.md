# Correcting a clock repeated a meter_fault

**Found by.** The tests of the dashboard under wrong clocks.

**How it showed.** An alarm that had cleared was raised again once a site clock that had been a day ahead was corrected.

**Cause.** The dashboard derived the alarm from the ledger's time and the clock's present lead.

**Fix.** The historian stores the occurrence on its own clock when it stores the step.

**Test.** `StatusTableTest.CorrectingAClockRepeatsNoMeterFault` and `TheSitesOwnMeterFaultCoversItsSteps`.
