# The audit reported P4 as broken under a local latch (XT4)

**Found by** a tester: in 12 of 12 runs of the pilot, a gate that a crew had latched open through a storm gave "released 265.3 L/s under override" and exit status 1.

**Cause.** The plant labelled every locked actuator `override`, and the audit accepts that label only beside an operator's order, so that a controller cannot exempt itself. A local latch has no order. The fault search missed it, since its latches last at most 245 s.

**Fix.** The plant labels a latched actuator as it does a stuck one. That is its own true state, which no controller can set, so the check on lockouts is as strict as before.

**Test.** `test_a_gate_that_a_local_latch_holds_open_breaks_no_promise`, which is the tester's case.
