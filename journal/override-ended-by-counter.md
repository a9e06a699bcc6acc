# Three ways in which the PLC's counter ended an override

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) and [order-outcomes](order-outcomes.md) removed this inference from the PLC's registers, and the expected failures that it left.

**Found by.** `fault_search --plc-programs`, seed 331, and two leads of the independent test of orders.

| how it showed | cause | fix |
| --- | --- | --- |
| A PLC restarted within a sample of storing an override, which then paused. | The site followed a jump of the counter only with no order under way, and the applied one still counted. | Only an order that still applies keeps its turn. |
| A release of another order ended an override whose counter had restarted. | The release took the turn of the repair, and stored a remaining time of 0. | A release waits for every repair. |
| A response that was 8 s late erased a fresh override. | The counter's offset fell by the delay, so the counter seemed to have restarted. | `PlcIo` keeps the offset while the request's duration explains the difference. |

**Tests.** `OverrideEnds.OneWhoseCounterRestartsBeforeTheNextSampleKeepsItsTime`, the seed,
`ExpiredOverrides.ItsReleaseEndsNoInterruptedOverride` and `PlcIoTest.ALateResponseErasesNoFreshOverride`.

**Still open.** A counter that restarts and passes its old value while the controller is down reads exactly as one that ran on. A step
of the historian's clock during its downtime reads as more downtime. Only a wall clock could tell either apart, and
[that attempt](override-length.md) revived expired overrides.
