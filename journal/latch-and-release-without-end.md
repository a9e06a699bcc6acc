# Two historians latched and released one lockout without end

**Found by** a tester (CR6). After a partition with one interrupted and two repeated lockouts, a PLC switched its latch 39 times in 900 s with no order.

**Cause.** The last repeat replaced another lockout at each historian, and each ignored the other's choice. For the first, the released lockout had no successor and its first end, `replaced`, looked like an eviction, so it sent it again. The second sent the release again.

**Fix.** [Every historian keeps every target](orders-with-different-views.md). A lockout with a logged release is also never sent again, whatever its first end was.

**Test.** `FaultSearch.PartitionsFrom*`, by the rules "was latched after its release" and "a PLC changed without an order".
