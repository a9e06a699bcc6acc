# Tests of orders that checked too little

**Status.** Replaced. [control-block-version-2](control-block-version-2.md) removed the expected failure, and the tests of version 1's latch.

**Found by.** A review of the tests that the fixes of orders had changed.

| test | fault | change |
| --- | --- | --- |
| `TestPlc` | Unlike the manual's PLC, it ignored every command while latched, and took a command from before the last change. | It follows the manual. `LatchRepair.P1ASitesLatchGetsItsIdWithOneCommandThatLeavesItSet` needs that. |
| `LatchEnd.ADelayedStatusOfAPastLatchEndsNoLaterOverride` | It replaced an expected failure with an easier scenario. | The first scenario is an expected failure again. The second fails on 136e590, so it does test the fix. |
| `OrderSearch` | It delayed requests beyond their program's exit, but no rule checked what they replaced. | Three new rules, and a second workload with more overrides and lost disks. |

Without the check for overtaken requests, `OrderSearch` reports two of them in seeds 1 to 20. Without the rule for withdrawn overrides,
the second workload fails 7 of seeds 1 to 300.
