# Statuses were lost behind one gateway

**Found by** the independent test of limits (LM3, `one_gateway_loses_statuses`).

**How it showed.** With over about 600 sites behind one gateway, healthy sites were `silent`, and a restarted historian still missed 350
of 2,400 sites after 42 minutes.

## Causes

1. A sender kept 32 reports and overwrote the oldest, sent or not. A wave of 1,300 statuses is 200 reports.
2. Each arriving report postponed the poll for a missing one, so a busy link recovered nothing. A poll then resent all that was in flight.
3. The gateway sent one report to the backhaul in each of its radio slots.
4. Every answer to a historian went twice, each in nine copies at each hop, and a missing one started another round for the whole city.
5. A frame that had been overtaken brought the previous mode back. Each such change made the sites behind it answer again and counted as
   a failed poll, so 74 healthy sites were reported `down`, some after 16 s of silence.

## The limit

The gateway of a generated city or of Lindmere has two neighbours that carry 1,000 to 1,400 sites each. A report holds 92 bytes: 6 routine
statuses, or 3 answers.

| bound on one link, at 22% loss and 3 to 5 s a hop | reports a second | 1,300 answers | sites at 80 s |
| --- | ---: | ---: | ---: |
| the radio: one frame in a slotframe of 180 ms, before control and logs | 4.3 | 100 s | 2,000 |
| the window: 30 reports in a round trip of 10 s | 2.3 | 190 s | 1,100 |
| measured, on the worst link (30% loss) | 1.6 | 270 s | 750 |

The mode and the answers need another 80 s for the 10 to 15 hops out and back. So catching up cannot take less than 180 s, or 270 s with the
firmware's RAM. And no window lets this radio carry every status: a design has to choose which to drop.

## Fix

- **Backpressure.** A relay refuses a report that would overwrite a pending one. It stays missing, so the sender keeps it. Two slots are kept
  for urgent reports, and two for the site's own entries.
- **Acknowledgements only on a busy link.** With over half of its window pending, a sender promises its next report in 0 s, which asks for a
  poll. It resends only what cannot be in flight, under new numbers so that the window moves on. The frame formats are unchanged.
- **Thinning.** After 30 s of refusals in the fast mode, a relay passes a site's routine status in one period of three. That period follows
  from the entry, so all relays keep the same ones. While answers fill its queue it passes no routine status, and the historian counts
  silence from the end of the answers, and starts no new round until then. A busy relay drops second answers, which have a new flag.
- The gateway empties its queue at once, and a site ignores the mode of an overtaken frame.

## What failed

`status_benchmark`, Lindmere with one gateway unless stated.

| attempt | result |
| --- | --- |
| backpressure and thinning alone | 645 sites silent. Repeats and second answers filled the link for 900 s. |
| a pending timeout of 30 s, and the usual 10 s between the first polls | Four lost polls, which happens about once in 100, lost a whole window. Polls for a busy sender now go every 1 to 2 s, and the timeout is 60 s. |
| frames 100 ms apart | A sender's bursts met a full next hop in every round trip, for up to 400 s. They are now 200 ms apart, which narrows but does not end that. |
| the three statuses after an answer marked as redundant, and essential ones always passed | 380 to 870 s to the last answer, and up to 91 sites silent. Essential statuses took half of the link. |
| a frame for each poll | Ten busy senders' polls took every slot of their relay. They now share a frame each second. |
| a window of 64 | Not built: 3 kB of RAM, and a new poll format. It is what stands between the measured rate and the radio's. |
| unnumbered reports for the dropped statuses | Not built. With one spare buffer they would raise the delivered share from 42% to about 48% (estimated). |

## Results

`status_benchmark`, the storm `cells` at 15 to 30% loss, seed 1. "Generated" is `generate --sites 2400 --seed 1`. Times are in seconds.

| | generated, one gateway: before | after | Lindmere, its own gateways: before | after |
| --- | ---: | ---: | ---: | ---: |
| from the historian's restart to the answer: median, worst | 230, over 3,500 | 180, 340 | 70, 130 | 60, 140 |
| to the last complete site | over 3,500 | 340 | 430 | 140 |
| healthy sites shown as silent | 66 | 0 | 0 | 0 |
| from a crash to `down`, 39 crashes: median, worst | 138, 195 | 131, 189 | 106, 147 | 109, 151 |
| age of the newest status: median, p99, worst | 140, 395, 910 | 185, 370, 605 | 90, 165, 285 | 90, 170, 275 |

The later runs include the faster upload of logs, which explains Lindmere's shorter time to complete. Four runs just before the polls shared
frames, on that city and on Lindmere with one gateway, had their last answer after 360 to 390 s, no silent site, and worst crashes of 191 to 227 s.

On real processes, `one_gateway_loses_statuses` (1,600 sites, no loss) is complete after 201 s.

**Cost.** Behind an overloaded link the median status is 45 s older, since the earlier code sent more of them and recovered none. With
900 sites behind one gateway it is 10 s older. A refused sender repeats its window at up to three frames a second; control frames go first.

**Still open.** In `TestNetwork`, which loses 27% and delays some duplicates by 30 s, 1,100 sites behind one link need 12 minutes.

With 2,400 sites behind that link, healthy ones show as silent after a restart of the historian: `StatusOverload.KnownBugHealthySitesBehindAnOverloadedLinkAreSilent`. With 1,400, none did in 30 minutes.

## Old and new programs together

An old receiver takes a promise of 0 s as overdue and polls, and an old sender resends what a new receiver has refused until it is
overwritten. An old relay drops reports as before, and an old historian ignores the new flag. Not run.

**Tests.** `tests/log/status_overload_test.cpp`. Each of its four tests fails on the earlier code.
