# The points of a pool's table

**Problem.** A site's table of volumes had 16 equal steps. A pool's area falls to a fraction at a pipe's crown, so the step across it [overstated the inflow](unproven-exemptions.md)
of a rising pool, which P4 exempts.

| option | result |
| --- | --- |
| More equal steps | Not built. The audit needed 96, which is 640 bytes more for a site's two tables. |
| Points at the crowns | Not built. A reach can have dozens of pipes, and a sloping one has no single crown. |
| 17 points of a grid of 128 steps, merged by the difference of the areas' square roots | 319 m2 just above a crown of 2.75 m, where the true area is 301. The wide lower part of the pool took the points. |
| **The same, by the relative difference, weighted by depth** | Within 5%. Chosen. |

Each point's step is one byte, so a site needs 40 bytes more. A released configuration lacks `point_steps`, whose default is the equal steps that it had.

The governor still counts only 85% of a gain in volume. It was not measured without that margin, which also covers a pool that is not level.

**Test.** `P4ThePoolTableResolvesTheAreaAboveACrown`, which was an expected failure.
