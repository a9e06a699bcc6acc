# Each read of the dashboard loaded every acknowledgement (LM4)

**Found by** a tester, with `limits/acknowledgements_slow_dashboard.py`. With 300,000 acknowledgements, `/api/state` took 1.6 s of CPU time, and `watch` over 200 MB.

**Cause.** `read_latest_alarm_actions` verified and grouped the whole table. The dashboard needs only the acknowledgements of each site's raised and last cleared alarms, and the shelvings in effect.

| option | verdict |
| --- | --- |
| read only the rows since the oldest listed occurrence | a cleared alarm stays in its site's status for years |
| keep the table in `watch`, and read new ids | still all in memory, and a restore numbers the rows again |
| look up the listed occurrences in an index (chosen) | the work grows with the sites, not with the history |

**Fix.** Two partial indexes: acknowledgements by occurrence, and shelvings by their end. Whatever replaces a shelving has a higher id, so the rows from the first shelving in effect on decide which hold.
That range has at most a week of actions. A damaged row now stops the dashboard only if it is one of those read; the historian's scrubber finds the others as before.

**Measured.** The same script: 0.006 s of CPU time and 36 MB with 300,000 acknowledgements, against 0.010 s and 19 MB with none.

**Test.** `AlarmHistory.TheCurrentActionsAreFoundWithoutReadingTheOthers`, on both stores, counts the pages or rows read among 60,000 actions of all three kinds.

**Cost.** SQLite rebuilds both indexes at each opening, as it does its other small ones, so that damage in them lasts no longer than that.
