# A pause of its controller made a site refuse an actuator's first override as locked out

**Found by** the tests of several historians and of the dashboard's orders, on overloaded cores. The bug is in c8044460 too.

**How it showed.** A site logged an override, and 30 s later `refused_locked`, with no lockout or latch. If the setting had been applied, it logged `ended_unknown`.
The dashboard's tests waited in vain for the override of a pump. Pauses of 20 s in the cluster's controllers repeated both outcomes.

**Cause.** A PLC that has had no order has version 0, like a new one. After a gap of over 15 s with an override due, the order book took version 0 for a replaced PLC,
so that the override [would not run twice](final-states-from-the-site.md#three-more-from-new-seeds). A pause of the controller, or an outage of the link, was enough.

**Fix.** The PLC retains the key of its last command, which is 0 in a new one. If that key names a setting of the present boot in the log, the PLC is the same and has executed no order since, so the override stays due.

| option or guess | why not |
| --- | --- |
| The guard's new pump rules, or a pump that is left to the model | Wrong guesses. The dashboard's tests override only pumps, and lock out gates. |
| A longer limit than 15 s | It moves the refusal to longer pauses, and misses faster replacements. |
| Accept any key of the present boot | `FaultSearch.OrderModelRegression91000597` ran an override twice: its PLC loses the orders and keeps the key, which then names the override's command. |
| Compare the PLC's clock and boot counter | A clock may run on in a new PLC, and the driver restores the counter even if the sample then fails. |

**Tests.** `OrderOutcomeTest.AFirstOverrideSurvivesAPauseOfItsController`, and `.AFirstOverrideIsNotRepeatedAtAPlcThatWasReplacedInAPauseOfItsController` for the case that must stay.

**Cost.** None.

## The remaining cases, and the opposite error (OR4)

It was still refused if its actuator had had no command in this boot, or if the controller restarted between logging its command and sending it. And a site with a new disk and a new PLC ran the old PLC's first override again.

Version 0 now counts as a new PLC on evidence from the log:

- After a gap, only if this boot has logged the override's command. A command is durable before it is sent, so no PLC has executed it otherwise.
- Never if the PLC's last key names a logged setting, of any boot.
- At a boot whose log has no earlier record, if the PLC has no key either. Overrides from before that boot are refused.

Binding no override to version 0 would remove the doubt. It costs a round trip, and a release that nobody gave.

**Tests.** `OrderOutcomeTest.AFirstOverrideSurvivesAPauseAtAPlcThatHasHadNoCommand`, `.AFirstOverrideSurvivesARestartBetweenTheRecordOfItsCommandAndThePlc` and `.AFirstOverrideIsNotRepeatedAtANewPlcByANewDisk`.

**Cost.** One pass over the boot's records after such a gap. A first override that waits for a site with a new disk is refused if the PLC has never had a command, since that PLC looks new; so is one whose own command is lost at such a PLC just before a gap.

The PLC's boot counter cannot remove the first case. A program that is loaded again may keep it, as in `.AFirstOverrideIsNotRepeatedAtANewPlcByANewDisk`. That test and the expected failure then give the site the same empty log, version 0, key 0 and counter, and need opposite results.
The historian cannot tell either, since the lost disk may have held the only record of the execution.
