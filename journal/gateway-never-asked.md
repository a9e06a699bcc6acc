# The historian stopped waiting for gateways that it had never asked

**Found by.** `fault_search --orders`, seed 70002703.

**How it showed.** The historian lost its disk 18 s after a lockout. Eight minutes after its start it refused the crew's release, since it
knew the lockout only from the PLC, with the owner `unknown`.

**Cause.** The gateways had sent their last records, with the lockout's copy, to the earlier boot, and still awaited a receipt. The historian asks
for such records after 600 s, but takes a gateway for unable to upload after 420 s.

**Fix.** While it catches up with a gateway, it asks after 120 s, which leaves time for two repeats.

**Cost.** Up to four more requests to a gateway after a start.

**Test.** `FaultSearch.OrdersRegression70002703`.
