# The page showed a proxy's error as HTML, with no warning that the order may act (AC1)

**Found by** a tester, with the manual's nginx and a `watch` that was killed. The dialog of a lockout that then latched read `<html> <head><title>502 Bad Gateway`.

**Cause.** The page added its advice only if the connection failed, and a proxy turns that into an answer.

**Fix.** Status 502 or 504, or any server error with HTML or no text, counts as a failed connection.

**Test.** `test_a_lost_connection_is_explained_and_leaves_no_receipt` with status 502, which was seen to fail without the fix.
