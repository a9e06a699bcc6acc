# A dashboard that says what it does not know

## Problem

Used as an operator would use it, the dashboard of 723307f locked the wrong pump, showed dead sites as healthy for an hour,
kept a ticking clock and "No alarms" with the historian stopped, and lost 6 of 50 clicks. The faults had four causes.

| cause | what it broke | change |
| --- | --- | --- |
| the only thing that could be selected was a site | a search for a second pump kept only its site; outfalls and rings selected nothing or a neighbour | the selection is an asset: a node or an actuator. A station's form preselects no pump |
| lists were rebuilt every second | clicks, focus and scroll positions | they are updated in place |
| the last report stood for the present | gates drawn at 1% that were open; green orders that had ended | every reading has its age, an unreachable site has none, and "in force" comes from the I/O module's report |
| "now" came from a clock that needs no process | a stopped historian looked like a quiet city | the historian and the launcher write heartbeats |

## Updating in place

A virtual-DOM library was not tried: the build takes its scripts from Debian and needs no Node.js, and keyed updating of the
existing builders took 60 lines. Two details matter. Moving an element takes the focus from it, so the other rows move around the
focused one. And a row that moves between press and release loses the click even though it is the same element, so an update
waits for a pressed pointer. Together they lost 0 of 50 clicks on the live storm below; they were not measured apart.

## Detecting a stopped process

| option | verdict |
| --- | --- |
| the age of the newest record or status | a small dry city sends nothing for minutes |
| a request to the historian's operator port | needs the secret, which a viewer's `watch` does not have |
| the process id | a stopped process still has one, and it may be on another machine |
| **a heartbeat in the store** | proves the whole path to the database, on SQLite and PostgreSQL alike |

A launcher under SIGSTOP leaves its children running, so the historian's heartbeat does not show it. It has its own, in the
shared clock page. While the historian catches up, `/api/state` holds no spills, orders or alarms at all: a warning above wrong
totals would not protect a script.

## Alarms

One table of rules says which alarms neighbours share and which they explain, and one flood fill over the radio graph applies it.
A cut-off site goes to the down site on its route, not to the nearest. A spill does not absorb the high levels around it, because
shelving the spill would then hide a rising street.

An acknowledgement names the occurrence by the time of its raising, as the page showed it. Comparing times ("acknowledged after it
was raised") was rejected: a status arrives up to minutes after its sample, so an alarm could be acknowledged before anyone saw it.
Tracking edges in `watch` was rejected because it reads only while someone looks.

## A live storm

Lindmere `cells` as 2,400 processes at speed 30; 72 sites crash at 6,000 s. One run.

| figure | value |
| --- | --- |
| crashed sites shown as down, and the latest | 57, at 160 s |
| crashed sites behind another crashed one, shown as cut off | 15; no neighbour's word can arrive from there |
| working sites shown as down; as cut off | 0; 520 |
| alarms for those 592 | 57 |
| warning after stopping the historian, the launcher, `watch` | 6.2, 6.3, 11.1 s |
| age of statuses before the crash: p50, p99, worst | 81, 261, 411 s, which led to a shorter status period |

The screenshots showed what no test had:

- A dead trunk with a whole district behind it sat among single dead sensors, at the same priority. An alarm that covers 20 sites
  now ranks one higher.
- That site logged an outfall, and the tile still gave a plain total and "1 spilling now". It now gives a lower bound, and the
  number of outfalls that are unknown.
- A pump showed 100% beside "lockout in force", from a status sampled before the latch. The position now says when the lockout
  began, and a site sends a status at once after an order.
- On a phone the search box showed through the site's panel.

The earlier figures for 50 viewers, in dashboard.md, were not measured again.

## Firefox

Debian 12 has no geckodriver, so `make geckodriver` installs it and the Firefox tests skip without it. Selenium cannot read Firefox's
console. The page now shows its own uncaught errors, which an operator needs anyway, and the tests look for that. The tests set a
phone's width through WebDriver BiDi, in the same way for both browsers.
