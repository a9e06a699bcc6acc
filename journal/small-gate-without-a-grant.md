# A small gate stays open after its grant has ended (open)

**Found by** a search of 500 small random cities. With no fault, a gate of 0.15 m passed up to 18 L/s for 7 minutes at a holding of 0. `b596f85` does so too.

**Cause.** Not traced. The level was under 0.17 m, where a site infers the flow of an open gate from its depth alone. No fix was tried.

**Test.** `test_a_small_open_gate_closes_when_its_grant_ends`, an expected failure.
