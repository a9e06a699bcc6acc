# An outage switched the RTU marker off

**Status.** Replaced. The delimiters of [late-rtu-response](late-rtu-response.md) replaced the markers.

**Found by** the independent test of the record of orders. A PLC started 40 s after its controller. Two stalls, 15 minutes later, stored the
meter's register as the level.

**Cause.** Markers that were sent while the PLC answered nothing counted as ignored, and after four the client never sent another.

**Fix.** The last marker is sent only right after an answered read. Since noise may cost that one too, one more is allowed each hour.

**Tests.** `MarkersOutlastAnOutage` and `MarkersResumeAnHourAfterAllWereLost`.

**Cost.** Under a PLC that does ignore markers, one stall in each hour costs a second sample.
