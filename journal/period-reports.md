# A report of one period

**Problem.** `report` on a deployment had no period and took 755 s on one year. It called every spill's weather unknown, so no monthly return could be made.

## The edges

| option | verdict |
| --- | --- |
| Filter the records by time, and run the old code | Wrong in four ways: the first reading's volume spans from the period's start; the 12/24 blocks restart; an outage across an edge disappears; a boot with a wrong clock leaves its month. Not built. |
| Give a whole spill to the month in which it starts | A spill of a week moves its volume and duration out of the month that had them, and a month is not final until the spill ends. Not built. |
| Start at a weekly meter checkpoint | It has the ledger, but not the 12/24 blocks of metered spills, which only the report derives. Not built. |
| Read each river site's whole log, and clip | Right, and grows with age: 175,000 idle readings for each outfall in five years. |
| Read a margin, and quadruple it until the figures cannot depend on more | Chosen. |

The margin starts at 4 days. It is enough on the left once it has a reading and then 48 hours without a spill, which resets the count, and on the right once a reading follows
every spill that has begun. A meter that has ever had an unknown interval also needs a step of its count on each side, since an unknown step marks the time since the one before.
Times select only the first and the last key, and everything between them is read, which keeps a boot whose clock was a year ahead.

**The test** is that random partitions of 150 days add up to the whole in six figures. Of 120 seeds, one failed: a suspect volume was given to the period in which its *interval* ended,
and intervals merge differently when a later step is out of sight. It now belongs to the period of its reading. A directed test found an overflow of `INT64_MIN` in the shift of times,
which made a provisional month look final.

## Dry weather

| rule | verdict |
| --- | --- |
| Time without records counts as dry, as before a run | Marks false dry-weather spills, which a regulator treats as offences. |
| Every gauge must have counted throughout | One dead gauge of 24 would hide every dry-weather spill of the city. |
| No gauge had rain, and at each moment one was counting | Chosen. Rain at a dead gauge is as unknown as rain between two gauges. |

A restart of all gauges leaves a day unknown. The counter's own reading could bridge it, but a PLC that was off counts nothing either, so it is not used.

## Time

A month of the five-year store, at a load average of 160 to 180, one run each:

| version | real, s | user, s | kernel, s |
| --- | ---: | ---: | ---: |
| first | 16.6 | 8.0 | 5.2 |
| a 96 MB page cache for scans of a period, and one scan for the counts and the verification | 8.2 | 7.0 | 0.3 |

The guess was that the month's 2.3 million records would dominate. The kernel's time was the 570,000 unpacked rows, read by site through a 4 MB cache, four times.
The cache accounts for the kernel's 4.9 s, and the saved scan for the 1.0 s of user time. The views `epoch_ends` and `is_verified` read the whole history, so `read_log_verification` derives the same from the period's rows.

## An outage across an edge

The first version spread a late volume evenly over its outage. In a pilot, 3 m3 were added to the meter just before its site returned, and the period that had ended before that got 2.47 m3 of them and `complete = true`.
The test of partitions could not see it, since wrong shares add up too.

| option | verdict |
| --- | --- |
| Keep the shares, and set `complete = false` | The figures of an incomplete period are lower bounds, and a share is none. |
| Give it all to the period of the late reading | The same, and it invents a spill in that month. |
| Neither period has the discharge; the later one has the volume as suspect | Chosen. Measured and suspect volumes still add up. Duration and count fall short, as lower bounds may. |

An interval of up to 70 s is still split evenly, as between two regular readings. A gauge's late tips had the same fault: they went to the last hour of its outage. `export` writes only levels, and has no shares.
