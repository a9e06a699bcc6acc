# A reachable site showed as cut off when a gateway's detour ended

**Found by.** The tests of gateway detours.

**How it showed.** A site as far from one gateway as from the other was `cut_off` for minutes while it reported.

**Cause.** The historian assumed that the gateway's whole former branch returns to it.

**Fix.** A site changes its route only for a shorter one, so the historian compares the two hop counts.

**Test.** `StatusOutage.ASiteThatStaysWithAnotherGatewayIsNotCutOffAfterADetour`.
