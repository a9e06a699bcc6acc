# Two kinds of step passed for a cloudburst

**Status.** Replaced. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares, and with them the detector that this entry corrects.

**Found by** the fault search. In seeds 60002113 and 60040125 a site opened its gate on its overflow share in light rain, which breaks P4.

## Causes

The detector extrapolates the rise of the runoff over 4,000 s, so any step is a cloudburst.

- 60002113: a branch returned from a partition of 11 minutes, and the reported runoff went from 0.3 to 1.16 m3/s in one frame.
- 60040125: a gauge that read 0.5 m low was repaired. Continuity booked the pool's new volume as 1.8 m3/s of runoff.

## Fixes

A grantor knows when a report ends an outage, but the detector may be several relays downstream. Two spare bits of the report now count such returns, and each site passes a change on.
The detector takes the new runoff at once, and not as a rise. Earlier releases ignore the bits and send 0. The first reports of a storm are no return, so the early warning stays.
Four returns between two frames that arrive would go unseen.

Rejected: a relay that ramps the returning runoff in. It needs no bits, but it hides a true cloudburst from sites that have just begun to store again.

The estimator moves its filters with a level that rises by more than the inflow plus the whole flood flow could fill in one sample, beyond 8 standard deviations of noise.

## Tests

`FaultSearch.P4Regression60002113` and `60040125`, which fail without the fixes, and `P4TheRunoffOfABranchThatReportsAgainIsNoRise`.
