# A PLC's new starts hid those that it had lost

**Status.** Replaced. Under [control-block-version-2](control-block-version-2.md) the PLC retains its starts, and the controller's copy of them is gone.

**Found by** the independent test of the record, which got up to 11 starts in 28 minutes from a PLC that does not retain its counters.

**Cause.** A count about as high as the copy passed for retained, although it held only starts since the power-up. A replaced PLC whose clock read over an hour was not examined.
Tests then showed three more losses: a forward step of the site's clock expired the stored starts, one pump could fill the store, and the rest after a run of over an hour was forgotten.

**Fix.** After a restart, a count is retained only if it exceeds the starts that the pump can have made since. Version 2 of the store adds the offset of the PLC's clock, which shows a
replacement and measures the time across a step. Version 1 is still read. A full store shares its entries among the pumps. Every power-up begins a minimum run or rest.

The independent test of the field found two faults in the first version of this fix, each with 10 starts. It missed a loss under the previous boot once a later start had been stored, and it
read the restart of a counter above 2^31 as 20 days. A boot now never counts fewer starts than the store has, and takes no more time from a counter than that counter shows.

**Tests.** The tests of starts and rest in `RebootTest`.

**Cost.** If a PLC that does retain its counters switches a pump between its power-up and the first sample, earlier starts can count twice for up to an hour: one, and one more for each 2 minutes of that time.

**Left.** If the PLC restarts and the site's clock is set forward during the same outage of the controller, nothing tells that from a long outage.
Own logic that starts a pump more often than every 2 minutes can still pass for retention.
