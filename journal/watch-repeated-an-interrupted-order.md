# `watch` went on sending an order whose command had been interrupted (XC1)

**Found by** a tester. With the historian down, the operator pressed Ctrl-C on an override and gave a release to be sure. The release was acknowledged, and the override then started for its whole day, at 3 of 5 gates.

**Cause.** `watch` repeats an order for its `wait_s`, and nothing told it that the client had gone. The historian takes a repeat as proof that the operator is still waiting.

**Fix.** Before each repeat, `watch` polls the client's socket, and stops once that is closed. Ctrl-C now means the same with a URL as with `DIR`.

A closed connection cannot be told from one whose client has only shut its sending side and still reads. The first version dropped an override at once, and a tester found that `nc -N` could then send none (YO5).
Every order is now sent for one second first, and a durable one is awaited to the end; an override that has waited in transit is caught by [its `given`](override-queued-in-watch.md). Sending a lockout to the end would be the safe direction, but it could latch after its own acknowledged release.

**Not covered.** A client that vanishes without closing, as in a network cut.

**Test.** `test_an_order_whose_client_has_closed_is_not_stored_later`. On the old programs its request gets no answer. The tester's script passes.
