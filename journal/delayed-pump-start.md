# A delayed pump start counted twice

**Status.** Replaced. Under [control-block-version-2](control-block-version-2.md) the PLC retains its starts, and the controller's copy of them is gone.

## How it showed

The independent test of the latest fixes restarted a PLC that counts a start once the pump runs, 7 s after the command. After
three starts the pump stayed off above `max_depth_m`. 262807e did not do that.

## Cause

The fix for feedback noise took a driven pump's state from its target. The copy of the starts then added one at the command and
another when the PLC's count rose. Outside the hour after a restart the PLC's count bounds the copy, which hid it. Our test PLC
counts at the command.

## Fix

The copy remembers a start that the PLC has yet to report, and matches the next rise in that run with it. A time window was
rejected, because priming has no known bound.

## Tests

`PumpHistoryTest`, which also checks that a further rise in the same run still counts.

## What the next test found

That first fix matched a late count only while the copy led the PLC's count, so before a restart each start was still stored
twice, and expired late. It also missed the opposite order, where the PLC counts before the feedback rises. The copy now pairs
the two events in either order. `PumpHistoryTest` has both cases. One start can be missed if an expiry hides it, the PLC cycles
the pump unseen next to it, and the PLC then loses its count.
