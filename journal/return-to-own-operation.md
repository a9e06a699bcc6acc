# An actuator never returned to its own operation, and a lockout raised a false trip

**Superseded** by [control-block-version-2.md](control-block-version-2.md), which fixes what this entry leaves open for version 1. Its inference and its expected failures are gone.

## How it showed

The independent tests of orders and of the PLC connector overrode a gate that is left to the model, and it stayed driven for good.
One lockout of such a gate raised `hardware_trip` for good. The test of clients found the first after `apply` too.

## Cause

No command ended the driven state. Any undriven actuator that had ever had a command counted as tripped.

## Fix

The control block has a *return* command, which a program announces by a status bit, so its version stays 1 and either side can be
upgraded first. Without the bit the guard imitates the model, and withholds the heartbeat once no other actuator would move.
`TripDetector` knows which undriven states are intended.

`fault_search --plc-programs` then found, in 11 of 500 seeds, that a real trip's alarm cleared within seconds when the law deferred
its next takeover. It now lasts for 10 minutes of that. After a boot, the record of the last command tells a trip from a return.

## Tests

`ReturnTest.*`.

## Cost

`command` records can have the reason `hardware`. Under an older PLC program the return waits for the site's other actuators to
rest, and frees them for one decision.

That wait has no fix. Such a program frees an actuator only by its watchdog, which frees all of them, and one that an operator has overridden must not move.
`KnownBugTest.APlcWithoutReturn*` is an expected failure.
