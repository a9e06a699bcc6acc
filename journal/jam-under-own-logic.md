# A jam under the PLC's own logic raised no alarm

## How it showed

Found by reading. A pump that was left to the PLC stood still in a rising well, with no `stuck_actuator`.

## Cause

The alarm compared the position with the target, and an actuator that is not driven shows none.

## Fix

`JamMonitor` takes the target from the model: a gate opens, and pumps follow their start and stop depths. It counts a station's pumps together, since real ones
take turns. Commissioning marks the links that the model's rules set, which it cannot predict. It only raises the alarm; the control law does not see it.

## Tests

`OwnLogicTest.APumpThat*` and `JamMonitorTest`.

## Cost

`controller.toml` has the optional key `has_rules`, so the check starts with the next `apply`. A PLC whose own logic differs from the model raises the alarm too.
