# After the loss of an old store, orders stopped for hours

**Found by.** The independent test of the limits (LM9).

**How it showed.** 40 sites had 1.68 million records, a third of them in the replica. After a start with an empty disk, a new
lockout stayed `pending` for 163 to 237 minutes, and a release exited 1.

**Cause.** A resend request moved the site's only cursor back, so the whole ring went ahead of each new record. A gateway
exported its own ring, which has the copies of all orders, at the radio's rate. And a release waited for its site's whole log.

**Fix.**

- The records of orders pass the cursor at once, and all new records once a batch. See [backlog-transfer](backlog-transfer.md).
- A gateway exports up to a window in each cycle.
- A release is judged without the site's log if that log cannot change the answer. Every gateway's log must have been read, and
  the site's digest must match. Each order in the PLC must have an authentic copy, and every other live order must be of this
  boot. In any other case it waits as before: only the site's log may have an author, or the end of a lockout that looks pending.

An old lockout of the same name whose release has a copy and no outcome yet gets a further release. That changes nothing in the
PLC but its version.

**Tests.** The suite `LongResend`. `AReleaseWaitsForTheLogThatAloneHasTheAuthorOfAHeldLockout` has a case that must wait.
