# Two mistakes in the pump limits at a return

**Status.** Partly replaced. [control-block-version-2](control-block-version-2.md) requires *return*, so the return by the watchdog is gone.

The second independent test of orders found both in [the return](return-to-own-operation.md) of a pump that is left to the model.

| how it showed | cause | fix | test in `ReturnTest` |
| --- | --- | --- | --- |
| An override of 60 s held the pump off for 33 minutes, and 26 m3 spilled. | The return waited for the start limit, which this pump's own operation always exceeds. | It waits only for the minimum run or rest. | `TheStartLimitDoesNotKeepAPumpFromItsOwnOperation` |
| Under a PLC program without *return*, a run lasted 90 s of 120. | The heartbeat was withheld without regard to the limits. | It is withheld only if they allow the return when the watchdog expires. | `AReturnByTheWatchdogKeepsTheMinimumRun` |

The start limit still applies during an override, and while an older program's return waits for another actuator.

## The same wait at other pumps (XK10)

A tester sent an override to run for 60 s to a pump in mode `local`, whose own logic had made six starts. The controller took it over stopped, and its return then waited 507 s for a start to leave the hour. The well overflowed.
The first fix had covered only a pump that is left to the model.

- A return no longer waits for the limit on starts in mode `local`, or if only an override took the pump from the hardware. After control it still waits, since control may have used those starts.
  Never waiting would be simpler, but it would drop the promise that a return keeps the limit.
- An override to run leaves a pump without a start to the hardware, which may still start it.

The tests are `AnOverrideLeavesNoWaitForStartsThatTheOwnOperationHasUsed` and `AnOverrideToRunDoesNotKeep...`; both fail without the fix.

**What a tester then found (YO2).** An override that arrived within the minimum rest still took the pump over stopped, for 529 s. It now leaves any pump without a start to the hardware (`AnOverrideToRunInTheRest...`, which failed before).
A long override that had run the pump dry with its last start still held it off until the flood level. Such a pump now returns after its minimum rest, if the law would leave it to the hardware anyway.
The override takes it over again once the hardware has started it. While the law has control, a return must keep the limit on starts, so the pump is still held off until the float trips. A tester showed that (BK2), and that the law alone kept the same well under its limit (`KnownBugAnOverrideToRunHoldsAPumpOff...`). We did not try to change that.
`AnOverrideToRunReturnsAPumpAfterItsLastStart` fails without this, and the tester's script exits 0.
