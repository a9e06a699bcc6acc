# A historian whose clock is ahead listed its peer's running override as ended (AC5)

**Found by** a tester. With a clock 600 s ahead, an override of 500 s was listed as ended for 90 s after its acknowledgement.

**Cause.** A historian moves a peer's override to its own clock by the remaining time in the site's report. It read that report from the table, in the commit that had only buffered it. So nothing happened until the site's next status.

**Fix.** The actuator's entry keeps that record.

**Wrong guesses.** The first three tests passed without the fix. Their order and its report arrived in one commit, and the search for the order's author flushed the buffer.

**Cost.** One record of memory for each actuator that has had an order.

**Test.** `OrderClocks.APeersOverrideIsListedFromItsFirstReportAtAClockThatIsAhead`, which was seen to fail without the fix. The tester's script exits 0.
