# A report that cannot be misread

## The headline

A 6 h run of `cells` read "668 m3 more than passive", because the project's measure of spill counts water that is still stored.
That measure is right for ranking policies, and `compare` keeps it, with its three parts beside it. As a report's headline it told
a manager that control had failed. The headline is now river spill: 92,587 m3, 56% less than `passive`, with 118,960 m3 stated as
still stored. So that this hides nothing, the next line gives flooding, and a notice names any node that is worse than under `passive`.

A run of an earlier release gets no new baselines. They would come from other hydraulics, and the difference would be shown as the
gain of control.

## Why a gate moved

| option | verdict |
| --- | --- |
| derive it in the report from the plant's series | 2-minute frames of true depths are not what the controller saw, and the dashboard has no plant |
| a second record for each command | half as many records again, on the radio and in the ring |
| **the command record's unused `amount`** | 5 or 6 bytes on the air, none in the ring; 0 in old logs reads as "no basis" |

It holds the level to 1 cm, both pressures, and the grant to three digits. A test checks the sentence on the page against the hosts'
traces. The page of `faults.toml` grew from 3.4 to 4.4 MB; the basis was not measured apart from the other changes.

## Unknown is not "mesh"

The page took a site's last mode record as valid for ever. Modes are now a matrix that the report fills while it scans the log, and a
cell stays unknown unless a later record, or the log's completeness, vouches for it. This also showed hours of "unknown" in
`faults.toml`, for sensor sites that lost a disk after logging nothing since their boot. That is pessimistic, and is what the log proves.

## Size and memory

| option for the commands | verdict |
| --- | --- |
| all | grows with the run |
| the last few of each frame | bounded, but a dry month is far under the bound, and the list has silent holes |
| **48 hours around the most spill, or from `--events-from-h`** | constant, complete inside the window, and one sentence explains it |

A city of 24 sites with a storm each week:

| | month | year | ratio |
| --- | ---: | ---: | ---: |
| page, MB | 0.55 | 0.60 | 1.10 |
| peak memory with a streaming scan, MB | 11.7 | 26.3 | 2.25 |
| with a reader's page cache of 4 MiB in place of 16, MB | 11.3 | 14.0 | 1.25 |

We expected streaming to be enough. heaptrack showed 15 MB in SQLite's page cache, which a month's database is too small to fill.
The smaller cache raised the year's report from 0.28 to 0.41 s of CPU in one run, and left Lindmere's within its noise (0.51-0.56 against 0.48-0.66 s).
A first measurement gave exactly 13,792 kB for both: that was the Python process from which the report was forked.

## Labels, paper and phones

- The ring of CSO12 was labelled CSO03 because labels were placed in the model's order. Spills are now labelled first, and no other
  label may touch a ring.
- Printing lost rows because tables scroll inside a fixed height. Charts overlapped because a canvas keeps its width from the screen.
  Scaling the bitmap in CSS needs no script and works in both browsers. It left the time cursor at the wrong time, so paper has none.
- Firefox hides scroll bars, and a table that ended exactly at a row looked complete without CSO14. Tables now have a shadow at an
  edge with more beyond it.
