# Review of the checks that changed after `b596f85`

**Status.** A review of an earlier commit. Several of its expected failures are fixed; [the known issues](../README.md#known-issues) list those that remain.

By the developer of the meters, a model, at `8ef1e88`. It wrote none of the checks in the table. A verdict without a figure is by reading; no mutations were run.

| check | verdict | evidence, and what changed |
| --- | --- | --- |
| `steep-gates-drain-too-far` | The old one was right; weaker | It passed with or without up to 20 m3 of dry-weather overflow, and is now a strict expected failure. At seeds 501 and 1 to 6 on both plants, `b596f85` does harm in 0 of 14 runs and `2121ae5` in 5, with up to 38.7 m3. That suggests a regression; over more seeds, the counts were 14 of 48 and 13 of 47. It is now a strict expected failure. |
| `test_known_harm` for float trips moved from 830016 to 940016 | As strict, but new harm | 830016 is now a passing test, and the bound is unchanged. `b596f85` does no harm on 940016. |
| `throttled-tank-spills` | A new expected failure of an old bug | Both commits add 223 m3. The three cases that it replaces now allow no harm. |
| `test_sweep` uses seed 2 | As strict | It tests the sweep, with the same assertions. Seed 1 fails only because `mesh` no longer saves any spill there, which is a cost of the stricter storage trial. |
| `test_going_live*` | Weaker; restored | It allowed no failed check, but no longer compared gate moves and pump starts with `passive`. That comparison passes, and is back. |
| `ARestoredReleaseIsDatedEarly` | A new expected failure of an old bug | Seed 91000151 fails on `b596f85` too. |
| The audit of P4 | Stricter | Sensor faults excuse nothing, handovers need a cause, and a suspended override needs an order. The limit on false alarms was added and withdrawn, which leaves that rule as it was. `partial` still exits 0. |
| The audit of P2, and `P2ACopy*` | Stricter for copies; one new excuse | A file's time no longer excuses a gap. A gap is excused if a later boot's disk lacks an uploaded record, and an upload before its sync is now a violation. |
| `NoLogPassesARelay*` | Not the same test | The passing test allows 2 or 4 hours and has a second gateway, where the old one allowed one hour. What remains is the expected failure `AQuietSiteWaits*`. |
| `recovery.control` skips sites that are left to the model | Sound | Such a site is never in control. `P1.left_to_model` checks it instead, and has an alteration that fails it. |
| `OneStaysInterrupted*`, `ARestartIsSeen*`, `AnOverrideDoesNotGain*` | Stricter | The margin of 10 s is gone, and the last runs a whole boot. |
| `ABootInTheSamePeriod*`, and `last_change_ms` in `TestSite` | As strict | The fixtures supply another input. The assertions are unchanged. |
| `WithoutTheCutOutAndReturn*` | As strict | The expected failure is narrower, and the case with *return* is a passing test. |
| Bad sectors, salvage, incomplete moves, idle and filled wells, the off-line tank's gauge | Stricter | Each expected failure became a passing test of the same fault. |

## The checks of the meters

The developer of the log read these. It judged the first weaker but justified, and the others as strict or stricter.

- `device_checker` lets a marked step that is booked in full lack whole ranges. That is a wider exemption, for seed 184000121.
- `RegisterProperty` again refuses a pattern's neighbours as a cause.
- Two expected failures of `APlausibleWrongValue`, and seed 72000607, are passing tests. Narrower expected failures replace them.
