# An override cycled a gate at the flood level

**Found by** the independent test of control. A gate that was overridden shut in a storm reversed 96 times an hour, at 53% duty.

**Cause.** The guard opened it at the flood level and shut it again at 90% of that, however fast the level moved.

**Fix.** Resumes are at least 15 minutes apart, and more for a long travel. In between the gate stops at the opening that lowered the level, and opens further
if it must. Neither is a reversal. The same run has 9 reversals an hour, at 9% duty. In 15 generated cities of 30 sites
with most gates overridden, the worst hour fell from 102 reversals to 10, and river spill changed by -8% to +3%.

**The audit changed with it.** The stop has the reason `safety`, because a command with the reason `override` must carry an order's setting. Before, nearly
every minute of such a storm had an `override` command, and was exempt from P4 for it. The plant's meter now counts the minutes in between as overridden too,
while the gate's PLC holds the override.

**Rejected.** A return to the hardware needs no change of the audit, but opens fully what the operator wanted shut. Holding the level costs a reversal for each turn of the inflow.

**Tests.** `GuardTest.AnOverrideThatIsSuspendedAgain*` and `test_override_wear.py`.

**Cost.** The site holds back less during the wait. Reversals from before the override are not counted.
