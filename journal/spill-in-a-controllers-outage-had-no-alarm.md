# A spill in an outage of its controller had no alarm (AC11)

**Found by** a tester. A PLC metered 36 m3 while its controller was down for 10 minutes. The total rose after the boot, but `spill` was never listed, and never paged.

**Cause.** The historian derived occurrences only from the phases of readings, and a boot's first reading is idle.

**Fix.** A reading that follows an outage and books water adds an occurrence that has ended, so `StormmeshMissedAlarm` pages. It is dated at that reading, and is dropped if the alarm lasted through the outage.

**Cost.** The alarm's time is the end of the outage, not that of the spill. A manhole's meter flags no outage, so a flood in one still has no alarm.

**Test.** `test_a_spill_in_an_outage_of_the_controller_is_listed_as_returned`, which without the fix was still waiting when stopped after 70 s. The tester's script exits 0, with a page.

**A tester of this fix** found two more cases. Both are expected failures.

- CR20, a regression: a spill that paged during a `log_failure` pages again at the next boot, whose first reading books all water since the last logged one. The fix stays, since a second page for real water is better than none.
- CR21: a step above `max_flow_m3s` times the refresh time is suspect, so 900 m3 in an outage of 10 minutes raise only `meter_fault`. Accepting suspect volumes would page for moves and resets.
