# Three wrong clocks changed orders

**Status.** Replaced. The historian no longer derives an order's state from dates; see [order-outcomes](order-outcomes.md).

**Found by.** The independent test of clients' records.

| how it showed | cause | fix | test in `OrderClocks` |
| --- | --- | --- | --- |
| The historian's clock was set back by an hour. An override of 600 s that had ended 12 minutes before shut its gate again, for 2,844 s. | Its module had lost it, and only a comparison of dates kept it from being sent again. The clock's correction then moved the dates of all old overrides. | A boot whose clock precedes the expiry of an expired override cancels it in the store. A cancelled one is not moved. | `AStepBackRevivesNoExpiredOverrideThatItsModuleHasLost` |
| One boot of a controller with yesterday's date rewrote the end of all its earlier lockouts. | Every later report shows a past release, and the earliest date won. | A date before the order's submission replaces no other. | `ABootWithAnOldDateChangesNoAcknowledgement` |
| After a restart of the historian, a gateway's clock that was 3 h ahead expired a pending override. | The historian took its own renewal of a copy for the evidence of a lost disk, for which the gateways' dates count. | They do not count for an order that this boot has copied. | `AGatewaysClockExpiresNoOverrideOfAnIntactStore` |

A wrong date between an order's submission and its acknowledgement still moves the acknowledgement within that interval.

**Regression.** A second independent test booted the historian once with a clock 2 h ahead. The correction cancelled an override that was in force, and the
next power cut ended it. One that its module still holds is now cancelled only if the clock precedes its submission (`ABootWithAClockThatIsAheadCancelsNoHeldOverride`).
So a step back into the duration of an override that expired while its site is still down revives it. The store cannot tell those two histories apart.
A third test cut the site's power together with the historian's. So the site must also have reported since the expiry (`ABootWithAClockThatIsAheadCancelsNoInterruptedOverride`).
An override that outlasts such an error of the clock loses that time, as it did before: the historian sees the step back, but not the step forward. No fix was tried.
