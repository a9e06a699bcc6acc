# A late RTU response shifted a sample's readings

## How it showed

The independent test of the PLC connector stalled a serial PLC once. An open gate was reported at 0.30, which was the level.

## Cause

RTU has no transaction id, and responses of equal size look alike.

## Fix

After a request without a valid response, and after a start, the next response counts only if the line then stays silent for
`timeout_ms`.

A second stall between those two responses still passed. So the client also remembers the sizes of the responses that may be late. Before a read of such a size it
repeats part of its longest read, with another size. A server answers in order, so that response ends all doubt. A map of only one- and two-register reads can run out of sizes.
The client then reads a table that the map does not use, since even a refusal has another function code. If a server ignores that, against the standard,
all its responses look alike, and no client can tell a late one from a prompt one. A long outage uses up the sizes, or passes for such a server.
The diagnostic echo, function code 8, would number each probe, but many PLCs and gateways lack it.

## Tests

`ModbusClientTest.ALateRtuResponseIsNotTakenForTheNext` and `NoSequenceOfRtuStallsShiftsAResponse*`. `TwoStallsShift*` is an expected failure.

## Cost

One more `timeout_ms`, and at most two more reads, after each failure on a serial line. A server that ignores unused tables costs four samples in each boot,
or 10 minutes once if it replaces one that answered.
