# Each monthly `export` overwrote the last (MT3)

**Found by** a tester, who followed the manual's way to keep every level. The second export replaced all 44 levels of the first.

**Cause.** The files had fixed names.

| option | verdict |
| --- | --- |
| add `--out` | the documented command still loses data |
| refuse to overwrite | a scheduled export fails until the levels are thinned |
| name the files by their period | breaks every program that reads `export/node_series.csv` |
| write them as before, and keep a copy in `export/periods/FROM-TO/` (chosen) | |

The same loss had two more forms. Exporting a month again after its thinning would replace the full copy, so a copy is replaced only by a file that starts with all of it; otherwise the directory gets a number.
And the first export after the upgrade would replace the one month that release c804446 had kept, so those series move to `periods/earlier/`.

**Test.** `test_no_export_loses_the_levels_of_an_earlier_one` fails without the fix.

**Cost.** The last period's files exist twice, and nothing deletes a copy. An export without a period has none.
