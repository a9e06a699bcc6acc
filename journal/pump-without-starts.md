# A pump that had used its starts stayed off above the flood level

## How it showed

The manual admitted it. The controller kept the pump driven at 0, with heartbeats, until the float tripped 0.3 m above `max_depth_m`. The city's own operation
would have run it.

## Cause

The guard counted "no command is allowed" as "the setting is confirmed".

## Fix

It does not confirm that setting, so the heartbeat ends, and the hardware has the pump 60 s later unless the level falls or a start leaves the hour. This needs
no *return*, and frees no other actuator that holds water back, since the level is above the limit. No command exceeds the start limit, as before.

## Tests

`OwnLogicTest.APumpWithoutStartsGoesToItAboveTheFloodLevel`.

## Cost

The hardware's start is one more than the limit, and raises `hardware_trip`. Before, that happened only if the level reached the float.
