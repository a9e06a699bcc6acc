# A historian's wrong clock moved a spill for good

**Found by** a tester of the fixes of returns (VR6). It was a regression.

**How it showed.** The historian was an hour slow during R6's first boot, and was corrected while R6 restarted. The 60 m3 of that boot stayed in the period before the spill.

**Cause.** A false lead was cleared only when a status of that same boot agreed with the corrected clock. A boot that has ended sends none.

**Fix.** The store already has the historian's offset from its machine's monotonic clock, so an opening knows by how much that clock was set. It clears the lead of each site's last measured boot if it
equals that step, as a status of that boot would have, and the run of equal leads before it.

**Rejected, by reasoning.** Clearing a lead whenever the next boot has none also clears a true one, when a site's clock is corrected while its controller is down.

**If the historian's machine reboots for the correction,** the monotonic clock shows no step. A running boot does: its stored lead was the step, if it agrees with the historian within an hour of the restart.
The same lead is then cleared at every site, for the last boot that was measured before the restart. Leads under 60 s are left, since drift can give those. The test is `RebootedHistorianTest.P3ARunningBootClearsTheFalseLeadOfAnEndedBoot`, which fails with that undone.

**What remains.** No boot that was measured under the wrong clock may still run (`KnownBugALeadStaysIfNoBootThatWasMeasuredWithItStillRuns`). The store then has exactly what a site gives whose clock was wrong for one boot,
and whose lead must stay. Telling them apart needs a stored history of the running boots' leads, which is a new table.

**Cost.** One query, and at most one commit, at an opening that follows a step.

**Test.** `StatusStampTest.P3AStepOfTheHistoriansClockClearsTheFalseLeadOfAnEndedBoot`. Its first two versions, with a historian 300 s slow, passed without the fix. It now uses an hour fast, and asserts the false lead first.
