# A list of URLs ended at a `watch` that reached no historian (VO3)

**Found by** a tester. With the first `watch` cut off and the second healthy, every order exited 2, and the second URL was never tried.

**Cause.** An unconfirmed login was a `PermissionError`, so it got 403, which the client takes for a final refusal. But it is a state of one server, and says nothing about the account.

**Fix.** It is an `UnconfirmedLoginError` and gets 503, as reads and password changes already did. The client goes on to the next URL, and exits 1 after the last. A proxy can fail over on that status too.
Failing `/api/clock` instead would also have stopped the lockouts through that `watch`.

**Test.** `test_an_unconfirmed_watch_takes_a_lockout_and_passes_on_a_release`.

**Cost.** A lockout waits at the first `watch` for a historian before it goes to the next.
