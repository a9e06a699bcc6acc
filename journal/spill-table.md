# Turning totaliser readings into a regulator's table

**Status.** Partly replaced. [spill-counting-rule](spill-counting-rule.md) checked the count against its source, and a deployment's dry weather now comes from [rain-gauges](rain-gauges.md).

## Problem

The historian holds cumulative readings, not spills. Loggers crash, pause and lose disks, and the table must still add up
to the plant's river spill and never show a silence as no spill.

## Options

| option | outcome |
| --- | --- |
| pair each `start` record with its `stop` | rejected on paper: a spill that begins and ends while the logger is down has neither, only a higher `idle` reading after the boot |
| **take each interval between two readings in which the total moved, and merge those that touch** | every millilitre is in exactly one interval, whatever was lost |

The phases only sharpen times. If a reading came on time in the same epoch, a `start` puts the beginning within the last
5 s. Otherwise the whole interval counts, which overstates the duration and never the volume. Under Lindmere's
`faults.toml` the 23 rows add up to 91,505.341824 m3, the plant's figure to the millilitre, with coverage of 98.2% to 100%.
Three decimals would not have added up, so volumes have six.

## Rows for silence

A row for every gap in coverage would put events that are not spills into the table, although the next reading proves
that nothing spilled. Only a missing final reading leaves the volume unknown, so only that gets a row, with empty fields:
a zero would be a claim, and a script that sums the column should stop there. A cluster run showed the case unplanned:
two loggers crashed at the storm's end, the historian went down before they returned, and their two outfalls got such
rows while the plant knew that nothing had spilled. A run with no historian is the same case from time 0.

## The count and the flag

- `count_12_24` is each row's increment and not a running number, so that a spreadsheet's sum is the count.
- "24 dry hours reset the count" has two readings: any 24 hours, or one of the fixed blocks. They differ: discharges at
  0 h, 30 h and 40 h count 3 by blocks and 2 otherwise. We count by blocks, the higher figure in that example. The rule was
  not checked against the regulator's own text, and neither was the threshold of 0.25 mm for a dry day.
- The dry-weather flag cannot come from the historian, because no controller knows the rain. Inferring it from the levels
  of other sites would hide a city-wide blockage. It uses the rain in the run's time series.

## Known limit

Coverage has the resolution of the dry readings. A pause that misses none of them goes unseen, and a restart costs a whole
interval of 15 minutes.
