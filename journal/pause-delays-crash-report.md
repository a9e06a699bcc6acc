# A relay's pause delayed its reports of a crash

**Found by** the independent test of limits, as a lead from reading the source.

**How it showed.** After a relay had read 60 frames that had waited through a pause, a crash behind it was not reported within 180 s.

**Cause.** Each such frame raised the estimate of the hop delay by 1 s, up to 60 s, and it fell by only 1/256 for each frame. Every
first poll and three round trips of the series wait for that estimate. The comment said that such frames were ignored, but they were clamped.

**Fix.** The estimate rises by no more than the time since the link's previous event. Queued frames are read together, so a pause adds about 1 s.

**Also.** The historian dates a gateway's report by its arrival, so a repeat that the backhaul had delayed by 30 s postponed `down` by as
much. `Liveness.TheHistorianReportsAGatewayAndItsSitesFindAnother` showed that once other changes had shifted its random losses; one of 40
seeds took 185 s before those changes too. A repeat that arrives well before the promised report no longer extends the promise.

**Tests.** `TheFramesThatWaitedForAPausedRelayDelayNoReportOfACrash`, and the test above.
