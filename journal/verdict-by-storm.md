# The verdict judges each storm

## Problem

The limits on added flooding and spill are fractions of the inflow, and the verdict took the whole run's. A generated city of 20 sites with a cloudburst
added 14.4 m3 of flooding. Over 24 h that was harm, at a limit of 7.06 m3; over 480 h it was "none". Astlingen's year allowed 399 m3. A node's
gain in one storm also offset its loss in another. Both durations now give the same value and limit.

## What a storm is

| option | finding |
| --- | --- |
| Simulate each storm again by itself, as siting does | Doubles the time, and misses what one storm leaves for the next. |
| Fixed days | Control delays water, so a spill that moves past midnight would be harm. |
| Find storms in each run's own inflow | On SWMM the policies take different steps, so two runs could disagree on a boundary. |
| Read the ledger from the evidence | It has no nodes, and `harm` also takes a bare `summary.json`. |
| **Boundaries from the input, and totals recorded by the plant** | Equal for all policies. The cost is a pass over the nodes for each storm. |

A storm's inflow ends 24 h after its start, or 12 h after its rain. The 24 h keep every limit of a one-day run as it was. Spill and flooding count
until the next storm, so no late overflow is lost. Drizzle under 2 mm starts no storm: it would take the tail of the storm before it, and judge that by
a dry day's inflow.

The limit on final storage takes the largest storm, and not the last, because any of them may have left the water.

## Earlier runs

Their totals can prove harm. They acquit only a run of up to 24 h, or one whose flooding and spill are too small to hold any excess. A checkpoint of an
earlier release resumes, and the meter notices the missing minutes and lists no storms.

## Outfalls

Control works by moving spill to where there is less of it, so a rise at one outfall is no failed check. It is named in the verdict's text for a run of
over 96 h, and in its JSON always.
