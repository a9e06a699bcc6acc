# Orders across the historian's faults

**Status.** Mostly replaced. The gateways' copies remain, but see [orders-by-name](orders-by-name.md) for ids and precedence, and [order-outcomes](order-outcomes.md) for states.

## Problem

A review found two faults. The historian remembered a request's nonce only in memory, so a restart between storing and
answering stored the order twice; a scenario's orders had the same window, between the insert and the file that counts
them. Worse, an order that was still pending existed only on the historian's disk. The operator had been told `pending`,
and a lockout sent during a partition would have vanished with that disk.

## Options for the second

Decided by argument.

| option | verdict |
| --- | --- |
| Tell the operator that `pending` is not safe | A note, and no fix. |
| An outbox on the operator's machine, sent again by its launcher | The dashboard runs on the historian's machine, so both copies would share a disk. The simulator would need its own version. |
| The gateways log a copy | Chosen. The refill from the rings already exists, and works in both hosts. It costs 7 records at each gateway for each order. |

The client now reports success only when a copy, or the site's own record, has come back and been committed. The request's
id is a unique column of `orders`, written in the order's own transaction.

Restored orders arrive in any order, and most were carried out long ago. So one SQL rule decides what is superseded, and
runs after every submission, restoration and acknowledgement. A site ignores an id below its standing one.

## What the test found

It cuts a site off, sends orders, destroys the historian's disk and heals the partition. It failed twice, and the
system was changed in three ways.

1. With commits passed down only on acknowledgements, the site claimed too little and no refill started. See
   [log-speed.md](log-speed.md).
2. A site that was cut off misses the historian's request for statuses. It now sends one when it regains its route, and
   another when its log is known to be committed. That was found by reading while looking for the third.
3. An order that ended before its copy arrived was never copied, and left the history. Copies are now requested until one
   exists, whatever the order's state.

An older test, of a lockout through a partition, failed once on an unlucky draw: 790 s from the healing to the
acknowledgement, against its limit of 600 s. Over 24 seeds the old and new code were alike otherwise, at 190 to 490 s.
Routes came back one hop a minute. A site without a route now asks for one whenever it hears a flood, and the 24 seeds
take 130 to 370 s.
