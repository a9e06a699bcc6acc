# A pump ran dry when its controller, disk or level sensor failed

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

## How it showed

Found by reading, and by the independent tests of the PLC connector. A driven pump ran dry until the watchdog expired if its controller died or a sync took
over 10 s, for 75 s on a frozen level, and without limit on one that read high. A level that read low held water back again after each trip of the float.

## Cause

A high level had a witness in the hardware, the float, and a low level had none. The manual advised a cut-out without saying what it does, and the
plant had none. The controller saw neither switch.

## Fix

The cut-out is a rule of the control block, and the plant's I/O module has it. It waits 10 s, so that a live guard still acts first and logs the cause.
Status bits 3 and 4 report the switches. `SwitchCheck` rejects a level that they contradict, and after two such readings makes the sensor suspect for an hour.
Programs that leave the bits at 0 work as before, so the block keeps its version.

Options that lost, by argument:

| option | why |
| --- | --- |
| Send the stop before its record is durable | It breaks P2, and helps only with the disk. |
| End the heartbeat once the well could empty before the watchdog expires | Any command restarts the watchdog, a wrong level defeats it, and a safe margin against false trips leaves about 25 s of the 60. |
| Suspect a level that does not fall while a pump runs | Every storm in which the inflow matches the pump looks the same. |

## Tests

`LevelSwitchTest.*` and `ActuatorsTest.P1TheCutOut*`.

## Cost

A PLC needs the rule and a switch. A drifted gauge is trusted again after each hour, until a switch contradicts it again.
