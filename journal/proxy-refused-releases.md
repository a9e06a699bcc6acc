# Behind a balancing proxy, every release by name was refused

**Found by** a tester (TL7), with nginx's round robin.

**Cause.** The command read the clock of one `watch`, and its order reached the other, which cannot date it.

**Fix.** That one answers 421 and sends nothing, and the command repeats the request up to 20 times. Reading the clock again would alternate between the two for ever.

**Test.** `test_a_release_by_name_passes_a_balancing_proxy`.
