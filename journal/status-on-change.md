# What statuses cost, and why they are not sent on change by default

**Status.** Partly replaced. In dry weather sites now follow the slower schedule of [rest-in-dry-weather](rest-in-dry-weather.md).

## Problem

Statuses take about 3 s of a storm's 21 on one thread, and 4.6 million of its 15.9 million frames. Only 14% of them differ from the
site's last by more than 30 mm (25% by 20 mm, 9% by 50 mm). The aim was to send only those, with no staler dashboard and no slower
report of a crash.

## Where the frames go

Lindmere, `cells`, the fast mode's 9.4 hours. A temporary probe counted frames by cause, and printed each entry at the historian.

| frames, million | cause |
| ---: | --- |
| 1.01 | a site's periodic report, which is also its sign of life |
| 0.64 | polls |
| 1.34 | answers to polls, and reports that did not fit one frame |
| 0.59 | reports of entries that missed the wave, because of a loss further out |
| 1.02 | the repeats of those |

The first guess was that entries fill the frames. They do not: with 83% fewer entries, 57% of the frames remain, because the
three-minute report of a crash needs a frame from each site every 80 s, and its polls.

## Options

One run each. Ages are of every site's newest status, sampled every 10 s in hours 2 to 6.

| variant | frames of the run, million | age: median, p99, worst, s | time over 300 s |
| --- | ---: | --- | ---: |
| as released | 15.85 | 90, 180, 325 | 0.0003% |
| on a change of 30 mm, and at least every 160 s | 15.15 | 120, 245, 400 | 0.07% |
| at least every 240 s | 14.70 | 150, 315, 495 | 1.9% |
| at least every 320 s | 14.57 | 170, 390, 635 | 15% |
| at least every 30 minutes | 14.26 | 325, 1,790, 2,040 | 52% |
| each periodic report sent twice | 16.24 | 85, 175, 315 | 0.0001% |
| that, with a wave step of 8 s, 9 s, 10 s | 15.72, 15.75, 15.68 | 90, 180, 320; 95, 175, 325; 90, 180, 360 | 0.0003%, 0.0003%, 0.0006% |
| twice, 8 s, and one repeat of a late report | 15.42 | 90, 200, 360 | 0.002% |
| a wave step of 16 s, which leaves time for a poll | 15.07 | 115, 200, 370 | 0.003% |
| a late entry is held 8 s, not 5 | 15.87 | 95, 190, 360 | 0.0006% |

Every variant that saves over 1% of the frames has older statuses. Three ways to call an unchanged level fresh were rejected by argument:

| option | why not |
| --- | --- |
| the historian infers "unchanged" from the absence of a failure report | A change that dies in a rebooting relay shows as a fresh, wrong level. |
| each report says up to when its subtree is complete | A gateway's figure is the minimum over 170 sites, so it is older than today's p99. A relay could forge it. |
| unchanged sites are listed by index under one aggregated tag | It removes only the frames that overflow, about 0.8 million, and no MAC. One bad tag voids the list. |

## Choice

Statuses stay periodic. `[radio] statuses = "on_change"` is the variant with 240 s, for sites on batteries and for studies that
watch no dashboard. A crash and an alarm show as soon under either.

As shipped, the switch takes the run from 15.83 to 14.86 million frames. Its CPU time by itself, on one thread of an overloaded machine:

| method | periodic, s | on change, s |
| --- | --- | --- |
| alternately | 22.4, 25.0, 20.4, 22.3 | 24.6, 23.3, 19.3, 24.0 |
| both at once on one core, on three cores | 23.3, 25.5, 25.3 | 22.4, 24.7, 24.2 |

Alternate runs could not resolve it. Sharing a core gives 0.9 s, or 3.7%: under a third of the 3 s. That is a miss.

A status also no longer reads the log's progress unless it sends it. The prototype measured 0.8% for that, near its noise, and it was not
measured again.

## Dry weather

A dry day has 0.67 million status frames of 8.43 million, and 0.09 million of those are the ten fast minutes after the start.

| variant | frames saved | verdict |
| --- | ---: | --- |
| leave out the progress of a log that has not moved, in six statuses of eight | 56,000 | Not taken: 0.7% of the frames, and a lost record or route would go unnoticed for hours. |
| that, with a wave step of 30 s, not 60 | 32,000 | |

A longer period than 30 minutes would show a crash later. Statuses will matter in dry weather only once control frames are silent.
