# The page showed a proxy's error as HTML, with no warning that the order may act (AC1)

**Found by** a tester, with the manual's nginx and a `watch` that was killed. The dialog of a lockout that then latched read `<html> <head><title>502 Bad Gateway`.

**Cause.** The page added its advice only if the connection failed, and a proxy turns that into an answer.

**Fix.** Status 502 or 504, or any server error with HTML or no text, counts as a failed connection.

**Test.** `test_a_lost_connection_is_explained_and_leaves_no_receipt` with status 502, which was seen to fail without the fix.

## A browser's own repeat (AC10)

**Found by** the same tester, with two `watch` processes behind one DNS name. The first died before its answer. The page said "Refused: you are not logged in", and the override acted.

**Cause.** Chromium repeats a POST whose reused connection closes, here at the other address. A page cannot see that.

**Fix.** For an order, the statuses that depend on the server (401, 421, 429 and 503) read "Not confirmed", and say that it may be stored. An expired session therefore gets that warning too.

**Test.** `test_another_servers_refusal_of_a_repeated_order_warns_that_it_may_act`, which was seen to fail without the fix.
