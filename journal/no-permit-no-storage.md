# Sites went on filling without a permit (CL2, CL3)

**Found by** a tester of the control law. With an expired permit a tank rose from 1.8 to 3.2 m in 5 h, and the next burst flooded 900 m3. Behind a blocked gauge a tank in state `dry` rose from 0.5 to 2.5 m.

**Cause.** Both states mean "drain", but only labels enforced it: a site counted as draining after 4 h of holding, or while its inflow was low, whatever it released. The law itself never saw the permit.

**Fix.** Without a permit the law's drawdown has a floor at every pressure, which returns the reach to the least volume since the loss of that permit (`RefillMonitor`).
If the level rises beyond a margin all the same, and rain explains it, the site hands over. Part 8 of the audit checks true depths against the permits in the site's log.

| option | result |
| --- | --- |
| a floor of 0, and a handover on any rise, also for a site that only lacks its radio | both scripts pass, but `variable-pumps/60/63008` overflows 118 m3 in dry weather (limit 100) |
| the same for permits only; a site that passed the trial may be full | Lindmere's `heavy`: 15 handovers after the rain, and 333 m3 of dry-weather overflow, from none |
| a floor that pulls back to the least volume | 10 handovers, and 4.9 m3 |
| **that, and a handover only if the inflow that no pressure can stop is over twice the dry-weather flow** | no overflow, measured with safe depths |

**Wrong guess:** that a site which demands its inflow keeps its level. With a floor of 0 nothing restores it, so the errors of the estimate add up.
The ten that remained were gates that waited for a reversal while the sites upstream drained into them. That water is old, and a handover sends it to a full interceptor.

**What is left.** Drizzle under the dry-weather flow can still fill a site whose allocation is short, behind a blocked gauge. The first heavier rain then hands it over at once.

**Tests.** `tests/evaluation/test_storage_without_a_permit.py`: a dead gauge, a dead inlet, a dead gauge's site and a blocked gauge. They rose by 1.1 to 1.8 m at c8044460.
