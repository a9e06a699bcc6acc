# An override was answered `unknown`, and moved its gate later

**Found by** a tester (CR1). With a site down, the command ended after 182 s with "no longer sent". The gate moved 330 s later. Another tester needed only a peer whose clock was 600 s ahead (TL6).

**Cause.** A historian stored its peer's override as `unknown`, and hid that from the waiting command for only 180 s, by the peer's date.

**Fix.** A peer's override is `pending` until its site's log says otherwise. No date of the peer is used: it is withdrawn once its whole duration has passed since this historian found it.

**Test.** `test_an_override_that_a_peer_sends_is_pending`, and the search's rule "executed after its answer".
