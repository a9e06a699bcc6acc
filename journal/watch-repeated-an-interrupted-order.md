# `watch` went on sending an order whose command had been interrupted (XC1)

**Found by** a tester. With the historian down, the operator pressed Ctrl-C on an override and gave a release to be sure. The release was acknowledged, and the override then started for its whole day, at 3 of 5 gates.

**Cause.** `watch` repeats an order for its `wait_s`, and nothing told it that the client had gone. The historian takes a repeat as proof that the operator is still waiting.

**Fix.** Before each repeat, `watch` polls the client's socket, and stops once that is closed. Ctrl-C now means the same with a URL as with `DIR`.

A closed connection cannot be told from one whose client has only shut its sending side and still reads. An override is dropped at once, so `nc -N` can send none (YO5).
We tried sending it for one second first. The next tester then showed that a paused `watch` resumes and replaces a later, acknowledged override with the abandoned one (ZR1), which is worse than a truthful error, so we undid that.
A lockout or a release does get that second, and a durable order is awaited to the end. Sending a lockout to the end would be the safe direction, but it could latch after its own acknowledged release.

**Why YO5 stays.** Both clients send the same FIN. Only a write can tell them apart, such as `100 Continue`, which a closed socket answers with a reset. We measured the server's socket 0.5 s after one:

| client | direct | through a TCP relay that passes half-closes on |
| --- | --- | --- |
| half-closed | acknowledged | acknowledged |
| closed | reset | acknowledged |

So behind a tunnel or a TCP balancer, the probe would bring ZR1 back. `test_a_client_that_closes_only_its_sending_side_gives_an_override` is the expected failure.

**Not covered.** A client that vanishes without closing, as in a network cut.

**Test.** `test_an_order_whose_client_has_closed_is_not_stored_later`. On the old programs its request gets no answer. The tester's script passes.
