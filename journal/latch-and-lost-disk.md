# An override resumed after a latch, at a controller that had lost its disk

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

**Found by.** The independent test of the record of orders.

**How it showed.** While a controller was down and lost its disk, a latch was set and cleared at the site, and the PLC zeroed the orders. The
historian sent the acknowledged override again, and it acted.

**Cause.** Zeroed words counted as a cleared latch only if the site's log showed an earlier order.

**Fix.** The historian marks an override that has been in force when it sends it again. A site refuses such an override if it
booted with zeroed words beside a retained key, and has logged no order since it lost records. A new PLC has no key, and still gets it.

**Rejected.** Taking all zeroed words after a disk loss for a latch would supersede the first override of every actuator.

**A bug of the fix**, found by the independent test in the field. A site with a new PLC and a new disk that commanded the PLC and booted again
refused the override too. The site assumed lost records until its log showed an order. Only a `boot` record with `records_lost` counts now, which a
new PLC, having no key, never causes: `AnOverrideOutlastsASecondBootWithANewPlcAndAnEmptyOrOldDisk`. So does one that could not be written yet:
`ZeroedOrdersEndAnOverrideAlthoughTheBootRecordIsNotDurableYet`. To count every unwritten one ended an override after a mere write
error: `AWriteErrorAtABootEndsNoOverrideAtANewPlc`.

**Tests.** `UnseenLatch.ZeroedOrdersEndAnOverrideAtAControllerWithAnEmptyOrOldDisk` and `UnseenLatch.AnEmptyDiskAloneEndsNoOverride`.
