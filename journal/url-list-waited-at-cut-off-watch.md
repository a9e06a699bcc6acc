# A list of URLs spent all of `--wait-s` at a `watch` that was cut off (XC9)

**Found by** a tester. With `--wait-s 45` a lockout took 49 s, while the first `watch` answered 503 to every reader. It took 3 s if that `watch` was dead.

**Cause.** The command chooses the first `watch` that answers `/api/clock`, and that answer ignored the isolation.

**Fix.** The answer has `is_isolated`, and the command uses such a `watch` only if no other answers. Refusing `/api/clock` would stop the lockouts that it can still take once its path returns.

**What is left.** Until that `watch` has noticed its isolation, the command still waits there.

**Test.** `test_a_list_of_urls_does_not_wait_at_a_watch_that_is_cut_off`. It was not run without the fix, where it waits for its timeout of 10 minutes. The tester's script exits 0.
