# Two faults of `watch` when one of two historians fails

Both came from [the check of a deployment](deployment-under-faults.md).

## A frozen PostgreSQL server stopped the page and its lockouts

The selector chose the other store after 4 s. But a read in progress waited 30 s for its reply, and then 5 s for a new connection to the same server. Each order waited for that read
too, since it took the phase from a snapshot. Earlier tests had killed a server, which closes its connections, or paused a historian on SQLite, whose file stays readable.

A shorter timeout for readers would have failed long reports. So a silent wait now asks every 250 ms whether another store has been selected, and an order reads no store.
`test_watch_leaves_a_frozen_server` took 40 s and failed before; it passes in 5 s. `AnOrderDoesNotWaitForTheStore` covers the order.

## A page kept a lockout in force after confirming its release

Orders go to whichever historian answers, and the page reads one store. While that store's historian was cut off, `watch` confirmed a release through the other, and went on showing the
lockout as in force for up to 28 s more.

`watch` now remembers for 15 minutes which orders its own releases end, and shows them as ending. `test_watch_shows_its_own_release` covers it.
A release through another `watch` cannot be known there until the partition is detected; the longest such delay seen was 192 s.
