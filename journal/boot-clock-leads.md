# A wrong clock moved a spill out of every return

Found by a tester: MT8, MT11, MT9, MT10 and TT3. MP2 was a documented limit.

**How it showed.** With a clock an hour fast, 60 m3 were in neither of two consecutive, complete returns. Two boots with a reset clock took
60 m3 out of an earlier return. A clock that was corrected by two days in a spill of 400 s gave a 12/24 count of 3. `levels` kept wrong dates.

**Cause.** Each report guessed the dates from the readings within four days of its period, and took the side with fewer boots to be wrong.
The historian measured only the step between two boots, and only if it had heard both without a boot of its machine.

**Fix.** The historian stores each boot's lead over its own clock, from stamped statuses, and refines it for an hour. `RecordDates` dates a
site's boots once, from its whole log, and spills, rain and `replay` select their records by those dates. A measured boot never moves. One that
was never heard takes its lead from a logged step, or else from the order of the log, and then a spill near an edge makes both periods incomplete.
Levels are stored under the corrected date.

**What if the historian is the wrong one?** A boot's clock is never set, so if it later agrees with the historian's, the stored lead was
false, and is cleared with the run of equal leads before it. A lead that makes two boots overlap is ignored.

On an overloaded machine, one run of MT8's script had no reading in its period; its store was gone, so I could not trace it. By reading, a
status that arrives after the historian has read its clock and paused inflates the lead for the whole boot. The stamp now caps the lead.

**Options that I dropped, by reasoning.** A vote of the sites against the historian fails when a power cut resets them all, and makes dates
depend on the time of the report. Letting a logged step overrule a measurement moves a year's boot when its drift is corrected. A new table
would have needed its own backup and replication, so the leads are rows of `clock_steps` with `previous_epoch` 0.

**Cost.** One row for each boot, and two look-ups for each boot of a site that a report reads. A historian whose clock stays wrong now shifts
the return, as it does the dashboard. Two historians may date a wrong clock's level a few seconds apart, and then both rows are kept.
A relay that delays all of a boot's statuses and forges their stamps can shift that boot by the delay.

**Tests.** `PeriodReport.ASpillAndItsRainUnderAWrongClock...`, `ResetClock`, `...ABootOfUnknownDate...`, `...SetForwardInASpill...`, and three in
`status_stamp_test.cpp`.
