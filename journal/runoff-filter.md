# A surge that passes for runoff

**Problem.** The flow in a surcharged reach swings with a period near 3 minutes. Through a filter of 30 s, one swing could [revoke a permit](audit-of-permits.md) with no runoff behind it.
The first half of a swing looks the same as a cloudburst, so any cure is a delay.

| filter at gates | 48 `extreme` storms: flooding added, m3, at the defaults; a third of the gauges; unrestricted | 64 scaled real storms: the defaults; a third | Lindmere's six storms, unrestricted, m3 |
| --- | --- | --- | --: |
| 30 s (before) | 0; 162; 635 | 337; 438 | 608,138 |
| 60 s | unrestricted 678 | | 604,269 |
| 120 s | unrestricted 738 | 326; 439 | 605,933 |
| **120 s while a covering gauge has counted rain, and otherwise 30 s** | 0; 177; 635 | 337; 438 | as before |

Where a gauge counts the rain, it revokes first, and the delay costs next to nothing. Where the runoff is the only warning, 120 s adds a sixth to the flooding, and a quarter in `offline-tanks/60/60020` with each of six seeds.
So a site without a wet gauge keeps the quick filter, and the bug.

It is rare. With the audit's excuse for surges removed, 500 new seeds of `--races --gauge-offsets` showed no false revocation under either filter, nor did the three seeds that once had.
The evidence for the fix is therefore only `SurgeTest`, which feeds the swing to the permit.

## Three more seeds (open)

`fault_search` found revocations by a runoff that the audit does not see. No fix was tried.

- 141300289 with `--orders --storage-trial`: the gate is shut, and the level is 2 m above its limit and rises by 0.4 m a minute. Backwater is the lead. It is `KnownBugs.AFalseRunoffRevokesAtAShutGate`.
- 140800466 with `--family shared-pipes`: an empty tank of 245 m2 with 3 L/s of inflow is revoked 280 s after its boot, before any fault. So it is no surge; noise in an estimate that has just settled is the lead. It is `KnownBugs.AFalseRunoffRevokesAtAnEmptyTank`.
- 140700469 with `--historians --orders` has the same message, and was not traced.
