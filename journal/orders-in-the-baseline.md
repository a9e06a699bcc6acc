# Orders in the baseline acquitted harmful runs

**Status.** Fixed. [override-cycled-a-gate](override-cycled-a-gate.md) ended the cycling that this entry leaves open.

**Found by** the independent test of control, once `passive` obeyed orders.

- `harm` accepted a baseline with orders that the run lacked, and the baseline's extra spill hid the harm. A baseline with orders must now have the run's faults and orders (`test_a_baseline_with_orders_that_the_run_lacks_is_refused`).
- An override that closed a gate made it reverse 96 times in an hour. The same guard ran under `passive`, which raised the limit to match. A baseline with orders now raises no limit of a gate's wear.
- That fix first made a model's own wear count as harm, as the independent test of studies found. No order can exceed the limit of starts, so the baseline's starts count again. A gate's excess that the baseline has too is `undecided`, because a summary does not say which gate has it (`WearThatABaselineWithOrdersHasTooIsNoHarm`).

**Still open.** The cycling itself is older: `apply_flood_level` resumes the override as soon as the depth is under 90% of the flood level, with no budget of wear. No fix has been tried.
`test_an_override_that_the_flood_level_suspends_keeps_the_limit_of_reversals` checks the verdict, and is an expected failure for the cycling.
