# A late RTU response shifted a sample's readings

## How it showed

The independent test of the PLC connector stalled a serial PLC once. An open gate was reported at 0.30, which was the level.

## Cause

RTU has no transaction id, and responses of equal size look alike.

## Fix

After a request without a valid response, and after a start, the next response counts only if the line then stays silent for
`timeout_ms`.

A second stall between those two responses still passed.

The first fix remembered the sizes of the responses that may be late, and probed with another size, or with a read of an unused table, before each read of such a size.
It gave up when the sizes ran out or the server seemed to ignore the probe, and a long outage caused both: two stalls then shifted a sample.
Four counters and three limits decided when to give up.

Now a sample that follows an unanswered request lies between two delimiters, whose size or function code no other read has. A server answers in order, so
a shifted series hands the closing delimiter the response to another read. Nothing is counted, and nothing gives up: a server that answers no possible delimiter gives no sample.

- Refusing every map without a read of unique size was simpler, but refuses maps that work with any server that follows the standard.
- A mapped read can be the delimiter only if it is not also read in between. With the series `F a F b F`, two late responses `F a` give `b` the value of `a`.
- The diagnostic echo, function code 8, would number each probe, but many PLCs and gateways lack it.

The delimiters first counted only the exceptions 1 to 3 as a response. Since the first sample has delimiters too, a server that refuses unused tables with
exception 4 gave no sample at all, where it had lost four. The exhaustive tests missed this, because their server always answered with exception 1.
Now any exception counts for an unused table, whose function code identifies it. In a used table it does not: a transient exception could be that of another read.

A server that refuses the only read of a unique size, and ignores unused tables, still gives no sample (`KnownBugARefusedDelimiter...`).
We tried to accept that read's exception as the closing delimiter if no other read of the sample was refused. Samples returned, but stall pattern 1494 of the exhaustive test swapped a level and a total, so we undid it.
The likely cause is that a later sample without delimiters takes a late exception for a refusal, where a late value would have the wrong size.

## Tests

`ModbusClientTest.ALateRtuResponseIsNotTakenForTheNext`, and `NoSequenceOfRtuStallsShiftsASample*`, which try all 4,096 patterns of 12 stalls on five maps.

## Cost

One more `timeout_ms`, and at most two more reads, after each failure on a serial line.
