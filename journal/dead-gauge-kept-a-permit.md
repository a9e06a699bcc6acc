# Far from a dead gauge, a permit lasted up to four times too long (CL12)

**Status.** Fixed.

**Found by** the tester of control. With 30% loss and 5 s hops, a permit ended 615 to 840 s after its only gauge had died 20 hops away.

**Cause.** Toward the inlet, the end of a level travelled with the ordinary repeats, every 10 s. The empty map was sent once, so each loss added up to 58 s.

**Fix.** A zone that a branch's map has lost starts a wave, as a rise does. An empty map is sent five times. In the tester's script the permit now ends after 415 s.

An age for each zone would double the map, and no level would cross more than about a dozen hops within 58 s.

**What remains.** Each site with more than four branches that report rain adds up to a minute.

**Does it add harm?** It changes which frames a loss burst hits, and so the runs of tests with pinned seeds. It was held back once, because one run of `test_known_harm_of_long_loss_bursts` overflowed 514 m3 against a bound of 200.
That was the scatter. These are 192 radio seeds of that storm, with this fix and [CL6's](slow-renewal-in-a-deep-sewer.md) together:

| | runs that overflow in dry weather | mean, m3, with its standard error | runs above 200 m3 | worst |
| --- | --: | --: | --: | --: |
| before | 26 | 11.4 (3.2) | 5 | 275 |
| after | 23 | 9.3 (2.7) | 2 | 310 |

One run with the fixes, and none without, had 1,967 m3 still stored at its end; the test has always allowed 8,000.

**Tests.** `RainExchange.P1TheEndOfAGaugeCrossesThirtyLossyHopsAsFastAsARevocation`, which was not run without the fix. The tester's script measures 865 s without it and 415 s with it, against a bound of 503.
