# Other operators and dead sites blocked orders

## How it showed

The independent tests of orders and of the core under load found three cases. A crew on a slow link could not lock out while
others waited. With 18 lockouts pending, nothing else was retried. A gateway with a failed disk blocked every release after a
restart of the historian.

## Cause

All operators shared one replay window of 32 datagrams. Retries of lockouts always went first. The historian waited without a
timeout for the log of a gateway that still reported.

## Fix

Each operator's process has a link session of its own. Retries alternate between lockouts and other orders. A gateway whose log
makes no progress is awaited as long as a dead one.

First attempts of any kind still preceded every retry. So a lockout whose first attempt was lost waited for each later override in the city:
over 70 minutes behind 600 of them. Now only a new lockout precedes a lockout's retry, which alternates with the other orders.

## Tests

`OperatorLinks.*`, `ManyPendingLockouts.*` and
`CatchingUpWithTwoGateways.AReleaseDoesNotWaitForAGatewayThatReportsButCannotUpload`.
