# A fifth review of the checks

The reviewer had written none of these. Each check met a defect that was planted in a copy of 3cb40b1b, or a parameter that was set wrong.

## Checks that changed before 3cb40b1b

| check | planted defect and result | verdict |
| --- | --- | --- |
| 1041: a mean of 50 m3 over 12 seeds, and 200 in each | `inflow_time_s = 400` floods a mean of 124 and up to 246, and fails both. `surge_time_s = 1` and `approach_time_s = 30` flood as the defaults do. | Sound. Over 24 seeds the mean is 38 and one run scatters by 40, so a harmless change can fail it too. |
| 830016: a mean of 6, and 20 in each | `inflow_time_s = 400` gives 14 and 23. Without the storage trial it is 36 and 53. Ignoring every revocation changes nothing. | Sound as a bound on the known harm. It does not test the revocation. |
| `steep-gates-drain-too-far`: the median of 9, and 150 in each | None was needed: at the defaults, 3 of 9 seeds on SWMM overflow by 3 to 31 m3, and the test passed as "no harm". | Was weaker. Harm in any seed at the defaults is now an expected failure, and a known issue. |
| A study against unbroken runs: two means of six within 2% | Dropping the test's fault moves the spill by 13%, and dropping its orders by 18%. One run scatters by 1.4%. | As strict. |
| The audit excuses a rest in up to 2 mm/h | Twice the leak in the gauge's bucket passed every test of `Rest`. | Was weaker. `ADrizzleJustAboveTheLeakKeepsEverySiteAwake` fails with it. |
| The search counts a resting site as recovered | A site that takes no downstream state after a reboot fails 10 of 30 seeds: with rest, without it, and with `--showers`. | As strict for that defect. |
| The wait in `confirm_as_login` | Read only: the page disables the button within the click. | The same condition. |
| The wait in the disconnected page's test | Ages that stop at the disconnection passed it, since " h ago" was there before. | The new wait was harmless, and the test was weak. It now waits for an age to change, and fails. |

`GroupChecker`, under `--failovers` unless stated. Each cell counts the seeds that fail.

| planted defect | before | now |
| --- | --- | --- |
| catching up never ends; `historian_down` always, or never; the drop notice is ignored; a lockout is acknowledged before its latch | 12 of 12 each | |
| a peer takes no order; sends none | 10; 5 of 12 | |
| a site counts as complete at once | 5 of 12 | |
| four bugs of orders, with `--orders`. With one historian 7, 4, 4 and 9 of 9 fail | 3, 2, 3 and 9 of 9 | |
| a peer refuses every order | 1 of 12, by chance | 8 of 9: only a full PLC excuses the refusal of a lockout |
| a site never rejoins the mesh, with `--historians` | 0 of 12: recovery was not judged | 2 of 9 |
| a site counts as complete before its peer's records are copied | 0 of 42, and no test of the peers | `ASiteIsMissingUntilItsRecordsHaveBeenCopied`. In the search, replicas and rings always have the records too |
| levels and alarm actions are not copied | 0 of 12, but two tests of the peers | |

The two new rules failed none of 94 new seeds. The search with several historians still does not compare an actuator's movement with its orders, as `list_order_violations` does with one.

## Checks that changed after 3cb40b1b

| check | against what it replaced | verdict |
| --- | --- | --- |
| The shower with a heavy spell | From 70% of the saving in one run to 70% in the median of nine, which left four runs unbounded. | Was weaker. Each run must now keep 35%. |
| `StoredWaterPumpsAndReliefPipesAreNoRunoff` | It waits 120 s, for 60. | It follows the slower filter. The quick one is still pinned without a gauge. |
| `KnownBugASurgeIsNoRunoff` | Split into a test with a gauge, which also requires a true revocation, and an expected failure without one. | Stricter. |
| Seed 83201127; the restore to a relative store | From expected failures to tests. | Stricter. |
| `hill-town/60/911002`, a new expected failure | 3cb40b1b adds 192 to 282 m3 in four seeds, so it is no regression. | Sound. One of four seeds now does no harm, so the strict mark can flip. |
| The plans of the governor's tests | They gained `holding_m3s`, equal to the allocation. | The same assertions. |
| `RandomPeriods.AddUpToTheWholeHistory` | An exact volume, duration and suspect volume with edges in outages, and the old equality without them. | As strict. With such edges, the count has only an upper bound. |
| `back_up_and_report` in the stores' tests | It stores the report as the historian would. A test through the programs covers the message. | The same assertions. |
| The deployment's fault check takes 1.5 s off each age | A rehearsal dates a sample 1.5 s before a punctual controller reads it. | Sound for a reading that is on time. After one that is over 3.5 s late, it can accept 61.5 s. |
| 940016: from a mean of 15 over 8 seeds to 15.5 over 32, after it had failed | With a deviation of 1.1, both fail a true mean of 16 in 99% of seed sets. A true mean of 15.5 now fails in 50%, for 89%. The old bound failed the old law in a third. | Weaker below 16, and the old one was wrong. It hid no flooding, but nothing bounded the rise from 3 to 22 float trips. Their sum is now bounded by 36. |
| `old-town/120/880040`, a new expected failure | 3cb40b1b stays as full in one of three seeds. | No regression. It rests on its seed. |
| `lacks_gateway_log` excuses a stopped plant | Only while the pause leaves no 4 minutes for an upload, and only a refusal that names a gateway. | Wider, and sound for the simulator. A real controller uploads without samples. |
| An unsent override is `unknown` until its site answers | The final state is still checked. Two expected failures and that of the repeated epoch became tests, with more cases. | As strict, or stricter. |
| The replays of the pilot and of a rehearsal | The 5% no longer has an excuse. A rehearsal's own saving of 8% has one, a logged interruption. | Stricter, except that no test was left for `held_water`. One is added. |
| The fault check's `viewer.lockout_in_force` | At once for the crew that released, and within the time that detects a partition for other logins of the same `watch`. | Weaker for those logins, which is the product's limit. |
| `P1.boot_delay` starts at minus infinity | Only commands before time 0 differ, and each boot still sets the bound. | As strict. |
| `AGateThatComesAndGoesBesideALockedOne`, with 200 L/s for 50 | It still fails with its fix taken out. | As strict. |
| The pilot's guide waits for the gauges' last records; the test network logs a latch's kind | The assertions are unchanged. | As strict. |

## What the review found in the product

**A new deployment inherited the accounts of an earlier one.** The historian's copy was named after its configuration file alone. After a rehearsal, the store is refused and so gets deleted, but that copy stayed.
`account list` then fetched it, and the rehearsal's token logged in as a supervisor. The file's name now has the deployment's id.

**A gauge that was silent for a whole period left the return.** It had no record near the period, so `daily_rain.csv` had no row for it, and `return.csv` showed the other gauge's coverage of 100%.
The store cannot tell a dead gauge from one that is no longer mapped, so `report` now reads the sites' files. `field.toml` is quicker to read, but may be in the middle of an edit.

**Open: a historian that missed a `revoke` takes the revoked gateway's records.** Its peer copied them, and the return had 50 m3 from a revoked controller. The peer cannot refuse them, since it cannot tell them from records that arrived before the revocation.
The revocation itself would have to pass between historians.

**Found sound.** A study's `passive` spill matched an unbroken run within 1 m3 in 21 models, with patterns, tides, inflow series, evaporation, odd start times and rules. Under `mesh`, three of them were compared over eight seeds: the study's mean was 2% and 2% lower, and 4% higher with a large inflow in dry weather.
After a moved meter, a removal, a revocation and a key rotation, a new second historian gave the same three files of the return, and so did the first once it was rebuilt from the second.
