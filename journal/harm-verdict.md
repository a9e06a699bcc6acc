# One verdict on harm

## Problem

Four programs answered "does control do harm?" in four ways.

| where | rule |
| --- | --- |
| the sweep | the documented one, in Python |
| siting | its own copy: no wear, no storage, up to 1 m3 ignored in every check, and limits from the inflow of the whole run |
| `compare`, the report | lists of worse nodes and outfalls, with no limit and no verdict |
| `run` | none |

So siting printed "none" for five gates on Hoboken that added 1,693 m3 of flooding in the year and reversed 34 times an hour.

## What the verdict takes

| option | finding |
| --- | --- |
| Two run directories | The sweep and siting keep no directories, only results. Both would have had to write `nodes.csv` again. |
| Two `RunSummary` structs | Runs happen in forked processes and on other machines, so each caller would need a codec. |
| **Two `summary.json` documents** | Every caller has them already. They lacked the flooding by node and the scenario's limit of pump starts, which were added. |

`judge_harm` is a pure function of the documents. C++ calls it, Python binds it, and the sweep, which must judge any build of the
program, runs `stormmesh harm`.

## A third status

Two checks cannot be settled from the runs at hand. Water that `mesh` still holds counts only if it is there 72 h later, and without
a `passive` run nothing can be convicted. Calling those "none" would repeat siting's fault, and calling them harm would convict every
storm that ends full. They are `undecided`, and say which run is missing. `compare`, the report, siting and the sweep then make that run.

A missing baseline counts as zero everywhere, which can only overstate harm. So a run by itself is still acquitted of flooding if it
floods less than the limit in all, and its wear is shown as soon as it passes 12 reversals.

## Why `run` does not simulate `passive` by default

On real models the hydraulics are nearly all of a run's time, so the baseline doubles it. A concurrent process would hide that only
while a core is idle, and would make `--threads 1` untrue. `run` prints what it can decide and names `--judge-harm`.

## Siting

- **Limits.** Each storm is judged against its own inflow. The earlier rule summed the storms and added the dry weather's inflow, so a
  street could flood in one storm by 0.01% of a whole year's inflow. The rule before that summed the storms only. The new one is
  stricter than both.
- **Excuses.** Harm that the existing equipment does without new gates would reject every candidate, so it is excused. It used to be
  enough to stay within the limit of the worse baseline, which let 0.9 of a limit from the equipment and 0.9 from the gates pass.
  Now the equipment must itself fail that check. The table excuses nothing.
- **Whole record.** A wrong first reading: confirm over the scenario's duration. The failing search had `--duration-h 2160` on a scenario of
  72 h whose model holds a year, and the flooding was counted over that year. The record therefore runs to the last rain in the inputs.
- **Order.** The record's storms run first, in parallel, and reject most harmful gates. Only a survivor gets the unbroken run, which is one job.

## Dry-weather overflow

The check had no tolerance, and on Bellinge, where a pond drains for a day, `mesh` failed it by 12 ml. The limit is now 1 L, which is a
meter's resolution, or 0.1% of what `passive` has. Counting only flows of 1 L/s, as the 12/24 count does, lost: it would hide 86 m3 a day.
`HarmVerdictTest` has the boundaries.
