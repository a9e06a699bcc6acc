# Ambiguous rain is refused, and every format has one reader

## Problem

A test with gauges' real exports gave wrong volumes with exit status 0.

| input | result | truth |
| --- | ---: | ---: |
| ten tips of 0.2 mm at irregular times | 67,218 m3 | 200 m3 |
| NOAA's file in millimetres | 12,908 m3 | 508 m3 |
| NOAA's file with 66 of 72 h marked as missing | dry | unknown |
| the capture of a storm in NOAA's format | 90.2% | 36.0% |
| a standard file with a byte-order mark, on SWMM | 2 mm | 5 mm |
| a tide in a warm-up of 6 h, on SWMM | 549 m3 of spill | 0 |

Sound files were refused too: a flag in a year outside the run, a Canadian file whose night rain looks like a date, and `USE RAINFALL` without its source.

## One reader

| option | finding |
| --- | --- |
| Leave weather services' files to SWMM, and scan them for flags | Capture, dry weather and `check` still lack the rain, and a scan needs the same parser. |
| **Read every format, and give SWMM time series** | One set of checks serves all sources, and the native plant runs them. The special cases for an unread gauge went. |

The test has SWMM convert each of ten files to its binary format, and compares the depths at four times. SWMM starts a Canadian day one interval
early. That is kept, since the model was calibrated with it.

## Gaps

The old check needed a majority spacing, which a log of tips lacks. No single rule separates a gap from a long block of a design storm, so the
rules ask what the file shows about its author. Nobody repeats a row in a step function, so repeated wet rows are readings. A record that merges
equal rows has many rows of two steps.

| file | before | now |
| --- | --- | --- |
| `0,10 5,20 10,30 15,40 45,0` | held, with a warning | refused |
| the same with one row of two steps | held, with a warning | refused: one pair is no evidence |
| `0,0 60,8 120,60 300,0` | a warning | accepted: only wet rows set the step |
| Astlingen's year | a warning | accepted |
| 11 years of Bellinge by the minute, with zero rows, merged or not | 8,146 mm | the same |
| the same in merged rows of 5 minutes | refused for 0.4 mm of drizzle | accepted |
| the same without zero rows | refused | refused |

The cost is that a typed storm of three equal blocks and a longer one, or one short storm with merged rows, needs `rain_hold_s`.

A first version still accepted one storm's tips written as depths: at 0.2 mm/h no gap adds 0.25 mm, and the storm nearly vanished. So small gaps now add up,
and values that are all whole tips need `rain_unit`. Depths of a 0.1 mm bucket in regular rows look like rounded intensities, and are still read as mm/h.

## Flags

A list of values misses every flag that was converted, such as 99.9 mm in 5 minutes as 1,198.8 mm/h. A limit on intensity alone refuses a tip that
lasts a second, at 720 mm/h. So a flag is recognised by its digits in the file's unit, or as a spike that is both intense and deep, or above the
world's records. Those records alone refused the differential tests, whose storm of 25 in/h builds up like rain. Bellinge's 11 years have no false alarm. A converted flag that is plausible rain, such as 39.37 in for a whole day, still falls.

Nearly every long NOAA record has missing periods, so a refusal alone would make them unusable. `missing_rain` lets the scenario decide.

## Periods

A design storm in a long run and a record that ends early look alike, so only 50 rows over a week count as a record. Bellinge's outages are unmarked
and as long as its dry spells, and remain undetectable.

## A warning that was too narrow

The warning of SWMM's storage above the crowns needed ten storage nodes. Without that condition it also fired on five small cases at 25 to 60% of the
drawn volume, because it takes each tank as full to its rim. Fewer than ten nodes now need 75%; the failing case has 187%. That threshold is a
judgement, and only a run shows how high a tank really stands.

## Four more silent misreadings

- **A 0.1 mm bucket.** Every intensity with one decimal is a multiple of 0.1, so only the share of single tips, a quarter, tells the two apart. No shared or example scenario is refused.
- **An outage without dry rows.** No fixed length works, since a dry season lasts months. A spell is refused from 30 days and three times the record's usual long one. Bellinge's longest in 12 years is 29 days, and its unmarked outages, if any, are shorter.
  One year of a climate with a dry season is refused too, until `missing_rain = "none"`: it cannot be told from an outage.
- **Flags in inflows and stages.** A stage may be negative and an inflow large, so the digits alone prove nothing; the jump must stand out as well. The first version refused an inflow of 1000, which single precision makes 999.9999.
  Routing interface files are not checked.
- **`rain_gage`.** An edit distance on titles would miss `pluviometer`, so the cells decide: they name a gauge of the model.
