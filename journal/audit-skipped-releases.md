# The audit said that P4 held where it had not checked

**Found by** the review of the checks.

| gap | fix | test |
| --- | --- | --- |
| No release was checked under a sensor fault, or in any run with `offset_m`. | Every release is checked. | `AFalsifiedSensorExcusesNoExcess`, which replaces the two tests of the old excuse |
| A law could hand over for no cause, and then release anything. | Hosts record handovers, and part 6 checks their cause. | `AHandoverEndsTenMinutes*`, `OnlyTheRecentWear*`, `P4AGateIsUnfit*` |
| A site could draw for ever from a tenth of the flood flow. | Draws without half of the controller's forecast count as false alarms, which have a limit. | `DrawsAtASteadyRunoff*` |
| Spans that a power loss took were only a note. | The verdict is `partial`. | `LostEvidenceIsReported*` |

**Cost.** Runs with [wrong gauges](wrong-gauges-break-p4.md) that passed now fail.

**Failed attempts.** Deriving wear from the commands missed slow gates, pumps without starts and the hardware's own moves. The plant now reports it.

Refusing every draw at a steady runoff under a fifth of the flood flow left a controller no tolerance, since its own threshold is a fifth.
`--family standard --races` seed 174 has such a false alarm. That is open, as `ReleaseAuditKnownBugs`.
