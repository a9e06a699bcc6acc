# A waking site logged `dry` in rain (FD5), or `expired` (PF3)

**Found by** a long run of a model that is not in the repository (FD5), and by fault seed 94101384 (PF3). Neither run shows its bug today, so the cause of FD5 is from the code.

**Cause of FD5.** The first map with any covering gauge ended the wait after a rest. If the rain had begun at one gauge of four, a dry one's level could arrive first, and the site logged `dry` until the wet one's came.

**Fix.** A waking site that has seen no wet gauge stays `resting` until every covering zone has a level, for the same 4 minutes at most. It is handed over in both states.

**PF3** is not reproduced: its seed has passed since the [safe depths](safe-depths.md). It read `expired` for one decision, so its first map took over 4 minutes, which this change does not alter.

**Test.** `RainPermitTest.AWakingSiteIsDryOnlyOnceEveryCoveringGaugeIsOrHasTimedOut`.
The new tests of this bug were seen to fail without the fix.
