# Logs stalled behind a gateway whose backhaul was down

**Found by.** A limit that the manual stated.

**How it showed.** The branch's records and the acknowledgements of its orders waited for the backhaul, although the radio
led to another gateway.

**Cause.** A gateway always offered a route of no hops.

**Fix.** The historian floods the names of its silent gateways, and such a gateway then routes as any other site. Its own
timeout is no reason to: with the historian down, every gateway would give up, and the whole city would search for routes.

**Tests.** `Detour.P2PassesAGatewayWhoseBackhaulAloneIsDown`.

**Cost.** One flood of the city every 5 minutes while a gateway is silent.

## A regression: after a detour, a dead branch showed as working

**Found by.** The independent test of this fix. A gateway killed after its detour was still in mode `mesh` 25 minutes later.

**Cause.** The status with the new route went into the dead backhaul. The historian still took the detour's next hop for the only
witness, and that site had stopped polling.

**Fix.** A gateway on a detour sends a flagged, urgent status every 80 s, and is down after 180 s without one. Its former branch is then
cut off, and its return starts the fast mode. A report by the next hop was rejected, since that site often routes through the gateway again.

**Cost.** Nine frames a hop every 80 s during a detour. `down` is raised anew between two detours.

**Tests.** `GatewayDetourTest.*`.

## A gateway on a detour flapped between down and working

The same test found this with three backhauls down. The three statuses with the new next hop were lost, so the historian stayed the
gateway's witness. Every status of a detour now has the next hop: `StatusOutage.AGatewayOnADetourIsNotDownAlthoughItsFirstStatusesWereLost`.
