# The audit accepted any draw on an overflow

**Status.** Replaced. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares. The audit keeps these rules only for the evidence of earlier releases.

**Found by** [the review](review.md). In 262807e an owner could lend its overflow, 11 to 139 times its outlet, so part 3 of P4 could hardly fail.
Overflow shares moved that gap to part 4: a draw counted in any rain, for an hour more, and for an hour after a full reach. A controller that always drew passed.

**Fix.** A draw counts only while the true runoff is a tenth of the flood flow, and for 20 minutes more. The first choice was 0.15, which leaves the controller,
starting at 0.2, too little slack. The planted bug still passed that rule, because its releases exceeded its holding only in heavier rain. So half an hour of
rejected draws is a violation by itself.

A site that draws whenever it may still passes, and it may in 28% of the fault search's minutes. Asking for a true forecast of half the flood flow would leave 8%,
but rejected draws at 64 of the 277 sites that drew in 400 seeds, against 10 now. A site cannot prove a rise.

The evidence is now version 4, and version 3 keeps its rule on offers.

The stricter audit showed what the law had been drawing for:

| false draw | remedy |
| --- | --- |
| a well's rebound after a run; stored water from upstream that arrives early; water from a relief pipe or a silent branch | the detector deducts these from the runoff that starts a reserve |
| the lower threshold under the local rule | removed, since that rule now ends in a [handover](fallback-floods-streets.md) |
| worn gates below pumps, with no rain | removed. Without it 14 of 460 storms exceeded 12 reversals, so a gate now leaves the volume of a run under its limit, for about 2% more spill in those storms, and hands over at 10. At 11, one storm in 250 still reached 13 |

One rule was too strict, against the manual: an excess did not drain while a pump was locked out. It now does, by the shortfall of the whole flow.

**Tests.** The planted bug `always_draw_overflow_share`; `OverflowShareTest`; `CloudburstTest.P4*StartsNoReserve` and `*StartNoReserve`;
`TheShortfallOfALockedOutPumpDrainsItsExcess`. `P4AnOrdinaryStormSeldomDraws` has its first bound of 1% again.
