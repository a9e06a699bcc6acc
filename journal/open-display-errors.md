# Two open errors of the dashboard

**Status.** Both are fixed; see [cut-off-after-a-detour](cut-off-after-a-detour.md) and [site-latch-end-times](site-latch-end-times.md).

The independent test of the latest fixes found both. Each has a test in `ExpectedFailure`, and no fix has been tried.

## Cut off after a detour

A site showed as `cut_off` for 7 minutes while it relayed alarms. So that a dead branch is not hidden, `find_blocking_site`
assumes that a gateway's whole former branch returns to it when its detour ends. A site at the same distance from another
gateway does not.

## End times at a site's latch

An override that a latch ended is listed until its expiry, and the latch with no duration. `describe_past_order` takes end times
from successor orders, and a site's latch is no order.
