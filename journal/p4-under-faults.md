# P4 broke under random faults

**Status.** Partly replaced. The governor remains, but [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares.

**Found by** the fault search: about 1 seed in 5,000. Each seed below is now a test, `FaultSearch.P4Regression*`. A seed is chaotic, so any change of the law can make it pass.
Only those marked * still failed just before their own fix; the other causes are read from the traces of the failing runs.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 21004020, 41000233 | a full overflow kept an offer for 14 minutes | any loan prolongs a branch's count at its present size, so a cut that is never acknowledged never takes effect | the grantor stops renewing loans; `LoanP4.ALoanEndsIfItsHolderNeverAcknowledgesACut` |
| 41000069 * | a full overflow offered free volume | a run of downward spikes outlasted the 40 s for which a depth was confirmed | 2 minutes |
| 21000990 * | an open gate passed 14 L/s on a holding of 6 | the flow at a depth of 9 cm was interpolated with the square of the depth, which is too low at a sill | the power 1.5 while the site holds less than its share |
| 21006101, 50000522, 50000869, 50001037 | a draw without rain | stored water passed for runoff | see [the audit of draws](audit-accepted-any-draw.md) |
| 21008071 | a gate closed too slowly after a surge | the surge reached the flood band between two decisions, where the audit exempts the release and not the inflow | the governor allows for a peak that it has not seen |
| 50000327 * | an off-line tank released 1.1 m3/s | it had filled backwards through its gate, and the governor took that for inflow | a backflow restarts the meter. Not opening for a rising level, tried first, did not help |

Seeds 41000775, 41001281, 41001499 and 41001598 of 262807e already passed after [the governor's redesign](governor-minutes.md).

**Left.** After these fixes, seed 54003521, `--races` seed 55001375 and the fault-free storm `mixed/60/70016/front` broke P4. They were not traced.
They pass after later changes of the law, probably by chance, and are tests too.
