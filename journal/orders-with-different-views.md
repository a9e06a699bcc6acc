# Historians that decide one order from different views

A tester with two historians found nine bugs, CR1 to CR7, CR9 and CR10. Each has its own entry. This one has the design that they share.

**Problem.** An operator's program goes from one historian to the next, so several take one order. Each chose the order's target, refused, sent and closed from its own store, and nothing told it that the store was old.

## Options

Only the figures are measured. The rest is argued.

| option | verdict |
| --- | --- |
| A historian without contact takes no lockout | Removes most cases, but a partition can start between the poll and the copy, so the rest is needed anyway. It also adds a poll to every lockout, and drops one that is given while the backhaul is down. |
| The operator's program carries the first historian's target to the next | A lost answer still gives two targets, and the first historian's is the stale one. Releases do this already. |
| The site remembers which lockouts have ended | Any bound on that list is a new limit, in the firmware's memory. |
| A late replacement as a release that the historian makes | The history would show a release that nobody gave. |
| A second target column | Changes every row's checksum, so the migration grows with the store. |
| **A target never changes, and every other choice is kept as a link** | Chosen. The set of links only grows and is in the gateways' logs, so all historians reach the same one. `is_lost_target`, `can_change_target` and `find_link` are gone. |
| Compare with the peers before each decision | A peer is often silent exactly when it matters. |
| **The gateway marks a report if another historian has more of its uploads** | Chosen. It is one comparison in the multiplexer, and uses a field that a gateway's report did not use. |

A link is a row of `order_outcomes` with the outcome 128. It travels in the unused `base_version` of the ended lockout's copy, so no historian learns of that lockout without it.
A withdrawn lockout gets no link: a peer may take the same order later and latch it, and a link to a released lockout would then release it under its crew.

## The search

`fault_search --partitions` has five crews that repeat, interrupt and release, under partitions that leave the operators' path up, heal one path at a time, and contain restarts and pauses.
Every mix with several historians now also checks that nothing moves under a lockout, that no lockout is refused, that no order runs after an answer that denies it, and that 20 minutes after the last fault and order no PLC changes and every store agrees with it.

On the old code 19 of the first 20 seeds failed. The first version of the fix passed the tester's nine scripts, and still failed 7 of 40 seeds:

- Six left a replaced lockout `pending` for ever. Closing it waited for a current view, and only orders to send made a historian poll.
- In seed 32 one release had two lockouts in the PLC to end, and one execution frees one slot. Each now has its own part.
- Of the next 150, seed 71 failed. A historian knew a release only from the site's log, which names the lockout that left the PLC, and ignored the later one that the repeat named.

New seeds then showed more:

- 5900084: a historian that was still catching up took a lockout, and its peer took the release. The release's copy waited behind a hole in the gateway's log, while the new version arrived, so the lockout latched after its release. The execution of an unknown order now ends the shortcut.
- 5900124: a lockout that a historian knew from the site's log was withdrawn as unconfirmed while its operator was repeating it, and lost its target.
- 5900184: a lockout was in transit when it was linked to the one in the PLC, so both latched and the release needed two executions. A linked lockout in the PLC now has its own part. A change of commissioning has moved that seed's timing, so it no longer shows the case.
- 5910118 and two others: a reader loaded a repeated release and its target, but not the release that the PLC had executed. That old lockout then seemed to be in transit, and a running override was listed as ending.
- 5910178: a historian sent a release and was cut off before its copy. The site logged the held lockout as the target, so the peer sent the repeated one. Such a release now waits for its copy.
- 5910240: a peer had the copy of a release before that of its other part, and sent it first. Copies of one instant now go by sequence.
- 5920124: as 5900184, before the report of the linked lockout had arrived. Every linked lockout now has its own part.
- 5920085: an interrupted lockout was not withdrawn, because its author's next one had been released before it latched.

Each batch of 200 to 300 new seeds of `--partitions` still showed one to five failures, all listed above, so the races are not exhausted. None ended a lockout early. No batch was completed on the final code.
One commit earlier, 200 new seeds of `--orders` passed, and 99 of 100 with `--historians`; the other was the new check of movement, which took a release and a local latch in one period for an unbroken lockout.
The tester's load and record check had no violation in four runs of 45 simulated minutes, with one, two and three historians, before these last fixes.

## Cost

With peers, a historian polls the gateways every 5 s while it has an open order. A release or an override waits for all gateways, or 5 s if one is silent. A peer takes over a dead historian's lockout one or two periods later.
A replaced lockout on whose end the historians disagreed stays `unknown`. A pending override of a peer is stored with the `base_version` 4294967293.
