# The audit excused a suspended override without checking its order

**Found by** the review of the checks.

**Symptom.** A gate under the reason `safety` was exempt from P4 for as long as its PLC held any override, even an expired or invented one.

**Cause.** The plant's meter marked the flow as uncontrolled, but kept the label `safety`. The audit looks for an order only under the label `override`.

**Fix.** The meter marks such a minute. The audit accepts it only after a command has stored an override, and until the historian's order expires.

**Tests.** `ASuspendedOverrideExemptsOnlyUntilItsOrderExpires`, `ASuspendedOverrideIsMarkedForTheAudit`.

**Failed attempt.** Labelling the minute `override` hid from the check of orders that the flood level had opened the gate.
