# Two mistakes in the pump limits at a return

**Status.** Partly replaced. [control-block-version-2](control-block-version-2.md) requires *return*, so the return by the watchdog is gone.

The second independent test of orders found both in [the return](return-to-own-operation.md) of a pump that is left to the model.

| how it showed | cause | fix | test in `ReturnTest` |
| --- | --- | --- | --- |
| An override of 60 s held the pump off for 33 minutes, and 26 m3 spilled. | The return waited for the start limit, which this pump's own operation always exceeds. | It waits only for the minimum run or rest. | `TheStartLimitDoesNotKeepAPumpFromItsOwnOperation` |
| Under a PLC program without *return*, a run lasted 90 s of 120. | The heartbeat was withheld without regard to the limits. | It is withheld only if they allow the return when the watchdog expires. | `AReturnByTheWatchdogKeepsTheMinimumRun` |

The start limit still applies during an override, and while an older program's return waits for another actuator.
