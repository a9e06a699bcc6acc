# A replacement never finished copying levels under packet loss

In [the check of a deployment](deployment-under-faults.md), with 5% of the datagrams between two historians lost, both had every record but stayed in `catching_up` until the end.
One lacked an hour of levels. The manual says to replace no other disk in that phase.

The copy has one open request of about 50 rows. A lost request or answer waited for a timeout of 5 s that only the 5 s tick tested, and the pass then began again with four requests for
other tables. By estimate that gives 25 rows a second. The 2,400 sites stored 35, and each row is copied twice. The tests of the copy had loss or many levels, never both.

| option | stops at 5% loss each way | |
| --- | --- | --- |
| as it was | up to 10 s, every 10 requests | slower than the city |
| repeat the request at the next commit | 1 s, every 10 requests | about 500 rows a second, by estimate |
| that, and send the next 256 requests twice | 1 s, every 100 requests | **chosen**; no cost without loss |
| a window of requests | none | needs several cursors in one table, or a new message |

A repeat keeps its id, so a slow link loses no answer to it. The timeout had also been what returned a long pass to the alarm actions; that now happens every minute.

`LevelsAreCopiedFarFasterThanACityMakesThemDespiteLoss` copies 60,000 levels and their 60,000 marks within a minute. The old code had not reached the levels by then.
At full size, each of the next eight restarts was complete within 8 to 16 minutes; it then waited for the last few sites' records.
