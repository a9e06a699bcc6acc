# Rewriting the manual's field pages

## Problem

The 20 pages on deployments, the historian, orders, meters and the promises had 38,600 words at 3cb40b1b, and the changelog 7,900 (`wc -w`).
Each fix had added its sentence where it fitted, so an operator's procedure stood between rules that only the code's author could follow.
Shortening sentence by sentence would have made that worse, so each page was written anew for one reader.

## Result

There are 19 pages with 16,800 words, and a changelog of 1,800. The aim was 14,000. The rest is mostly reference that a user cannot do without:
the control block, the alarms, the failures of orders and the definition of P4. A first draft left P4's tolerances to the code, but the governor and the
independent check are both written from them, so they came back.

| cut | where it is now |
| --- | --- |
| byte layouts of frames, the ring and the spool; upload, status and Modbus timers; the repair of stores | the code and its comments had them already |
| the historian's internal tables | `sqlite_schema.cpp` |
| the use and limits of the chaos, concurrent-fault and independent checks | their `--help` |
| the spin model's bounds; how the Structured Text was checked | `spec/leases.pml`; `plc_program.st` |
| the full rule tables of meters and orders | `classify_interval`, `match_falls` and `orders/`; the pages keep the classes, causes and limits |
| names of tests, planted bugs and fault mixes | the tests, and `fault_search --help` |
| secondary figures of the dashboard and of statuses | [dashboard-truth.md](dashboard-truth.md), [status-traffic.md](status-traffic.md) |
| the changelog's lists of fixed bugs, format tables and removed keys | the history; the programs name a refused key or version |

`status.md` joined `control-room.md`, and `long-history.md` joined `historian.md`, whose procedures became `backup.md`.

## What running the examples showed

The examples of orders and meters are from the pilot's ten sites, with real programs and a stand-in PLC whose counter was set by hand.

- The old example of a meter booked a stuck bit "in dry weather" as measured. By the page's own rules, a site that knows its crest classes that step as unknown. The new one keeps the level near the crest.
- A release is `acknowledged` if nobody holds the asset. A first draft said that it exits 2.
- The old pages omitted the permit state `pending` from the records, and seven planted bugs. Lists that the code holds were therefore not copied again.
