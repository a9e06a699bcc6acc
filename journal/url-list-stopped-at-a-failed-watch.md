# A list of URLs stopped at a `watch` that reached no historian

**Found by** a tester (TL4). The first machine had lost the control network and still served HTTP, so every lockout exited 1.

**Cause.** The command chose the first server whose clock answered, and a failed order was final.

**Fix.** Any failure other than a refusal goes on to the next URL. A refusal there exits 1, since the first attempt may have been taken.

**Cost.** The first `watch` still takes its 15 s for each historian, or `--wait-s`, to give up.

**Test.** `test_an_order_goes_to_the_next_url_if_a_watch_reaches_no_historian`.
