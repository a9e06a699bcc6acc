# An audit whose memory does not grow with the run

## Problem

The audit mapped every file, copied its rows grouped by site, and held all of the historian's records. A year of Astlingen took
226 MB, against 24 MB for a month.

## Options

| option | verdict |
| --- | --- |
| sort by site into a temporary file | needs as much space again, often on a tmpfs. Not built |
| a pass for each batch of sites | quadratic in the length of the run, and one site's 30 years must fit. Not built |
| require files in order of time | the simulator writes by partition, and a cluster by site |
| index 64 KiB chunks by their earliest time, and take windows of time | chosen. It is right for any order, and memory follows only the disorder |

The log checker no longer needs key order. It keeps each site's runs of consecutive keys, and the commands whose records have not
arrived yet, so it reads the historian in order of arrival.

## Results

Peak resident memory of `stormmesh audit`; the new figures are on one core:

| run | before, MB | after, MB |
| --- | ---: | ---: |
| Astlingen, a month | 24 | 9.9 |
| Astlingen, a year | 226 | 12.4 |
| Lindmere, a day | 94 | 15.9 |

The year first took 23 MB. It fell to 12.4 after the reader's SQLite page cache was cut to 4 MiB.

It costs time. Three alternate audits of Lindmere on one core of a loaded machine took 0.69, 0.66 and 0.53 s, against 0.42, 0.37
and 0.34 s. That compares a development build with an optimised one, and includes the new checks and a quarter more evidence. A later single
run took 0.38 s. A cluster's files are in order of site, so there memory is up to one chunk for each site.
