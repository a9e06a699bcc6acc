# What the code assumes of Modbus, libpq, Dask and SWMM, and tests changed after failing

A model that wrote none of the code read it against libmodbus 3.1.6, Dask 2022.12 and EPA SWMM's source, libpq's manual, and
Dask's issue tracker. The Modbus specification itself was not opened: its frame timing is as other libraries' trackers quote it.

## Faults found

Each had passed its tests because the stand-in was kinder than the real thing: meters that start at 0, positions without noise,
a serial line without timing, three workers.

| fault | evidence before the fix | fix |
| --- | --- | --- |
| A totaliser was clamped at 0 after its offset. After a reset it hid as much spill as the meter had counted before commissioning | offset -100 m3: 300 L after a reset never arrived | track the raw count |
| Correcting the offset, as the manual advised, added the carried volume again | by reading | a new offset replaces the carry |
| Noise in a position hid a stuck gate, and counted against the 12 reversals an hour | 0.3% of noise: no alarm. The reversals by reading | the driver takes a change under 1% only toward the target. A plain deadband would lag a slow gate and call it stuck |
| libmodbus leaves no gap between RTU frames | 0.1 ms, where 1,200 baud needs 29 | wait 3.5 characters |
| Its response timeout includes both frames' time on the line | by arithmetic: two actuators' registers take over the default 1 s at 1,200 baud | add that time |
| Our server ignored function 16's byte count | by reading | exception 3 |
| libpq's blocking send has no timeout | 8 MB to a stopped server still blocked after 55 s | non-blocking mode |
| Dask 2025.4 lists five workers by default, so one frozen worker would confine a search to four | its tracker; not run | `n_workers=-1` |

A test of a new warning also crashed `check`: commissioning's trial dropped the subcatchments and kept their aquifers. The seeded
models had run only under `passive`, so no test had commissioned one with groundwater.

`results.out` agrees with SWMM's writer in layout, codes and units.

## The audit's pool volume

It was changed after P4 seeds had failed, to the formula that commissioning uses, which looks like fitting the yardstick to the
code. So it was compared with the plant. Behind a shut gate, in a pipe with a slope of 1%, the ledger holds 270.0 m3. The new
formula gives 271.2 and the old geometric wedge 62.0. The old audit so misjudged each site's true inflow, and the change stays,
with that comparison as its test. A pool that ends at the next actuator site is the design's definition of a reach.

The same figures say that a long, steep conduit in a model stores four times what the real pipe would behind a gate. The rule
is modelled on SWMM's. A model with such conduits flatters any policy that holds water, until they are split.

## Changed tests

| test | verdict |
| --- | --- |
| independent `P1.local_rule` | **Weakened.** The alteration was moved to where the rule could see it. The rule skipped any site that logged nothing while cut off. Rule fixed, alteration restored |
| differential: no mutations of `START_TIME` and `WET_STEP` | **Weakened.** Restored. The 1,500 mutants then drawn had three malformed rows that SWMM refuses and we read; now refused. One still differs by 15%, which fails the test at scale 5: SWMM's RDII inflow is 58,785 m3 at a step of 5 minutes and 67,865 at 1, against our 67,861 |
| differential: groundwater exponent 0; rain at a month's start | **Hid two departures** from SWMM. Both now warn, and stay out of the comparison |
| the estimate's storm, 30 minutes to 2 hours | Easier, and not restored: the linear program gives 111 m3 for 173 in the short storm. It checks no promise |
| bound under the estimate, `<` to `<=` | Right: both can be 0 |
| an offer of 300,001 to 350,001 | Still one unit past the limit. The limit gained the metering tolerance, and now uses the true free volume |
| a `safety` minute removed; true depths in fixtures; an omitted directory or early end is `incomplete` | Stricter |
| the order of two ties; three rules of the search and the chaos test; `test_watch`'s wait | The tests were wrong; as strict |
| idle statuses | The age bound fell from 45 to 40 minutes. The frames allowed in an hour rose by half, with the period |
| a refill's gap; a crash in dry weather; the rehearsal's meters in millilitres | The fixture changed, and no assertion was loosened |
| backwater | Stricter: 0.1% in all three cases |
| naive stale news: 5% of the inflow to 1%, and `horizon_s = 3600` | A lower bar, on a new city and three seeds. It still isolates the cause: no prediction spills 2.2 to 2.9% at either horizon, and the long horizon alone 0 |
| naive two branches | **Deleted** with its parameters. Nothing shows now that a bad law would fail that example |
| gateways for two full regulators; the silent lender; an inserted site in the rehearsal's checker | The tests were wrong. Each allocation is still counted once |
| a crash at each step | Stricter: every step must cause a reboot |
