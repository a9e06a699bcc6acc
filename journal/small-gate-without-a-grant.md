# A small gate stays open after its grant has ended

**Found by** a search of 500 small random cities. With no fault, a gate of 0.15 m passed up to 18 L/s for 7 minutes at a holding of 0. `b596f85` does so too.

**Cause.** The level was under 0.17 m, where a site infers the flow of an open gate from its depth alone. That table was 0 there, because backwater had raised the level in the trial run.

**Fix.** The rated flow at the least possible head is a lower bound: change E of [slack for gauge errors](slack-for-gauge-errors.md).

**Test.** `test_a_small_open_gate_closes_when_its_grant_ends`.
