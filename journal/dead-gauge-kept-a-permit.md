# Far from a dead gauge, a permit lasted up to four times too long (CL12)

**Status.** Open. The fix and its test are in [a patch](faster-ends-and-renewals.patch), which is not applied.

**Found by** the tester of control. With 30% loss and 5 s hops, a permit ended 615 to 840 s after its only gauge had died 20 hops away.

**Cause.** Toward the inlet, the end of a level travelled with the ordinary repeats, every 10 s. The empty map was sent once, so each loss added up to 58 s.

**Fix.** A zone that a branch's map has lost starts a wave, as a rise does. An empty map is sent five times. In the tester's script the permit now ends after 415 s.

An age for each zone would double the map, and no level would cross more than about a dozen hops within 58 s.

**What remains.** Each site with more than four branches that report rain adds up to a minute.

**Why it is not applied.** It changes which frames a loss burst hits, and so the runs of tests with pinned seeds. In four builds with it, `test_known_harm_of_long_loss_bursts` twice showed no harm,
once its usual harm, and once a dry-weather overflow of 514 m3 against a bound of 200. Seed 93000037 lost its expected failure. Too few seeds were run to tell chance from a change of the harm.

**Test.** `RainExchange.P1TheEndOfAGaugeCrossesThirtyLossyHopsAsFastAsARevocation`.
The test was not run without the fix. The tester's script exits 0 with it.
