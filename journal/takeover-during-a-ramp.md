# A takeover restarted a pump that had just stopped

## How it showed

The independent test of the connectors gave a pump a speed feedback that ramps for 15 s. The PLC stopped it 5 s before a takeover, and the controller commanded 0.675:
a start after 5 s of rest.

## Cause

Only the feedback shows whether an undriven pump runs, and the guard took it over "as it stands".

## Fix

The guard leaves such a pump alone for 15 s after a start or stop, and for as long within its minimum run or rest as the feedback moves. It still stops a dry one.

## Tests

`OwnLogicTest.ATakeoverWhileTheFeedbackLagsDoesNotSwitchThePumpBack`. `GuardTest.TakesOverARestingPump*` used to demand a takeover after 10 s.
`OwnLogicTest.APumpThatStillSeemsAtRest*` shows that this stops a pump in its minimum run, so the former now checks both ends of the wait to the millisecond.

## Cost

A takeover can come up to 20 s later, or after the ramp.
