# The audit said that P4 held where it had not checked

**Status.** No longer open. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares, which ended the false alarms.

**Found by** the review of the checks.

| gap | fix | test |
| --- | --- | --- |
| No release was checked under a sensor fault, or in any run with `offset_m`. | Every release is checked. | `AFalsifiedSensorExcusesNoExcess`, which replaces the two tests of the old excuse |
| A law could hand over for no cause, and then release anything. | Hosts record handovers, and part 6 checks their cause. | `AHandoverEndsTenMinutes*`, `OnlyTheRecentWear*`, `P4AGateIsUnfit*` |
| Spans that a power loss took were only a note. | The verdict is `partial`. | `LostEvidenceIsReported*` |

**Cost.** Runs with [wrong gauges](wrong-gauges-break-p4.md) that passed now fail.

**Failed attempts.** Deriving wear from the commands missed slow gates, pumps without starts and the hardware's own moves. The plant now reports it.

## False alarms of a cloudburst (open)

A draw counts from a tenth of the flood flow, whether or not the runoff rises. Two stricter rules were tried and undone:

| rule | result |
| --- | --- |
| no draw at a steady runoff under a fifth of the flood flow | It left no tolerance, since that is the controller's own threshold. `--family standard --races` seed 174 failed. |
| at most 30 minutes of false alarms | The independent test of studies found it broken in about 1 of 200 cities under steady rain, with no fault. |

The alarms are the controller's bug: in two traced runs the flow through the gate swung widely, backward too, and the site drew for about half of two hours.
No fix of the detector was tried. Each share is reserved for its site, so no capacity is granted twice. The audit now counts those minutes.
[Rain permits](rain-permits.md) have since replaced the detector and its draws.
