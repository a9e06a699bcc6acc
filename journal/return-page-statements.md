# False statements on the return's page and the dashboard

Found by a tester in a browser.

| id | it said | cause | it now says |
| --- | --- | --- | --- |
| PG3 | nothing of completeness, deployment or date | the page had only the figures | all three, and the unknown intervals |
| PG4 | today's modes beside the period's counts | one label for both | "Present mode", and the modes that were entered in the period |
| PG5 | "spilling, at least 2,420" for a spill of 22 m3 | an unlabelled total | "All its spills" |
| PG6 | "newest command received: 50%" at an open gate | a handover is a command record | "handed over to its own logic" |
| PG10 | "may store water" in shadow mode, and capacity as "Storing water" | the text depended on the permit alone | a text for the mode, and "Capacity" |
| PG12 | one returned alarm for two outages 36 minutes apart | neighbours were grouped at any times | two, unless they overlapped |
| PG16 | a blank heading on later printed pages | Chromium paints no button in a repeated heading | the heading |

Finding each site's mode at the start of an old period would search its whole log, so a site without a change or a boot shows "no change".
The permit's badge keeps its colour.

**Tests.** `test_report_period.py` and `test_watch_page.py` in a browser, and `AlarmsTest.NeighboursThatWereDown...` for PG12.
