# The faster of a site's two gates reversed 25 times an hour

**Status.** Fixed. [throttled-beside-free-volume](throttled-beside-free-volume.md) fixed the added spill of `slow-gate-adds-spill`.

**Found by** the independent test of studies, with strokes of 240 s and 120 s and no fault.

**Cause.** The first gate stood for all. A new target between the slow gate's position and the old target is no reversal for it, but reverses the fast gate, which has arrived.
With the fast gate first, the law instead underestimated the slow gate's running time, and its flow while it closed.

**Fix.** The fastest gate stands for all. Its travel counts at the slowest gate's stroke, and the present flow is that of the most open gate.

**Test.** The case `gates-with-unequal-strokes`, on both plants.

**Cost, and still open.** Gates of 360 s already added river spill in some cities. That now also happens at a site with one such gate: 27 m3 in the
expected failure `slow-gate-adds-spill`, which the next independent test found. The fix stays, because the limits of wear outrank spill.
