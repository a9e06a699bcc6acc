# A wrong value stayed booked after the meter took it back

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by.** The tests of meters, and `RegisterProperty`.

**How it showed.** A register that read 65,536 litres too high for 100 s booked 65.5 m3 for good. A false 0 when a wrap was due booked
up to 6 m3, and overlapping faults left up to 44 m3 outside the marked intervals.

**Cause.** The ledger booked each step once, and only the next step shows that it was wrong. A new boot did not know that the
last one had ended on a placeholder.

**Fix.** `StepRetractor` makes the last step unknown if the next one reverses it exactly, or leaves a placeholder inexactly. After a
restart the historian replays the log to find that step. The report marks the time since a jump onto a placeholder across boots.

**Test.** `Metering.ASingleStepThatTheMeterTakesBackIsUnknown`, `MovedMeter.AStepFromBeforeTheHistoriansStartIsTakenBackToo`, and the
named seeds of `RegisterProperty`.

**Cost.** A total can fall. A true spill of one step that a restored count takes off becomes unknown. A wrong value that never
ends has the readings of a spill, and stays booked.
