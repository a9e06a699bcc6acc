# Weakened checks and flaky tests, reviewed

**Found by** the list of known bugs at c8044460, whose ids this entry uses. A developer who wrote none of these tests read each one and ran what the tables say.
Runs in real time shared three cores, at a load average of 75 to 180 on 32 cores. Nothing here ran under the sanitizers.

## Bugs that the stricter checks found

| bug | state |
| --- | --- |
| [`apply`, `revoke` and `rotate-keys` left files unsynced](unsynced-deployment-files.md) | Fixed. |
| **A study's `mesh` differs from an unbroken run even when every cut is joined.** Without sensor noise or radio loss, six unbroken runs spill 1,187 to 1,190 m3, and six studies 1,178 to 1,227. One storm makes nearly all of it, with 349 to 394 m3. Its segment boots the controllers an hour before the rain; the cause was not traced further. | Open: `test_without_noise_or_loss_a_study_is_within_one_percent_of_an_unbroken_run`. |
| **A PLC that answers only once in over 35 s, eight times in a row, makes a dry outfall unknown**, although one unbroken outage would be exact. `SpillLogger` uses each level with the next sample, and passes NaN after an outage, so `CrestMonitor` counts eight missing levels. `fault_search --devices` failed so in 3 of the 60 seeds from 230002000, with the old checker too: 230002043, 230002052 and 230002058. The last was traced. | [Fixed](isolated-samples-read-as-missing-level.md). |
| **The defaults save nothing on `standard/90000`** in a shower of 6 mm/h, where unrestricted storage saves 2,850 m3. | Open: `test_safe_depths_keep_the_saving_of_a_standard_town`. It is the cost of [safe depths](safe-depths.md). |

## Weakened checks

| id | state | what was changed and run |
| --- | --- | --- |
| WC5 | partly fixed | `test_syncs.py` runs the pilot on the real disk under strace. A record must be synced, with its directory, before its key reaches the PLC, and the historian must send nothing between a write and its sync. Each test also requires violations once those syncs are left out of its trace. 22 of 22 runs passed. `check_deployment.py` itself is still no test: its verdict [depends on the tail of the records' delays](deployment-on-real-disks.md). |
| WC6 | open | The 9 tests of `test_order_faults.py` passed once with a disk in place of `/dev/shm`. They stay in memory, since a sync of 0.1 s outlasts a command at speed 100, and speed 10 would need half an hour. Three fixtures of `tests/peers` and the guide are there too. `test_syncs.py` now checks the syncs that they skip. |
| WC16 | reviewed, kept | Counted in 266 seeds: the cause "any earlier mark" excused nothing, and "a rest at 0 after a wrap" only seed 230001279, whose readings a meter stuck at 0 would give too. Both excuse a mark, never a volume. The first follows a rule of the historian that [a wrong guess](meter-interval-classes.md) showed to be needed. `RegisterProperty` was only read. |
| WC17 | fixed in the simulator | `test_the_saving_follows_what_happened[no_fault]` now requires the earlier 10% of both the run and its replay, with no excuse; both save 29%. The rehearsal in real time keeps 8% and its excuse. |
| WC18 | open, with a test | The bound of 1% is back as the expected failure above. The noise of the gauges had hidden that bug: with it, single pairs differ by -2.7 to +2.4%. |
| WC19 | partly fixed | `test_a_storm_after_the_long_hydraulic_steps...` takes a town of 749 links through four dry hours and a shower, with the audit and the verdict on harm. Small networks still keep the storm's step. |
| WC23 | partly fixed | It was worse than listed: the scenario's own pause misses deadlines, so the four rules never applied. The two rules of recovery now apply unless 3% of the samples are late. 13 runs missed 0.7 to 1.6%, and broke no rule. The other two need a site not to stall for 0.2 s, and bind only the simulated run. A chaos run that ends before its last fault is repeated at a half and a quarter of its speed before it counts as skipped; a violation is never repeated. |
| WC24 | partly fixed | Directory syncs have tests. CI installs SWMM, geckodriver, spin and Dask, and fails if it cannot. `make test` still skips without the first two. The fuzzers and the spin model are unchanged. |
| WC25 | traced | The port is now in `../shared/reproducers`. `removal_behind_revoked_relay` passed 4 of 5 runs. Its harness can move the meter before the site's first reading, which is then suspect, as the manual says. That step alone did so in 12 of 62 runs. The harness should wait for an `overflow` record. `upgrade_drops_override` still checks less, and the whole set was not run. |
| CU4 | open, with a test | `PermitCheckerTest.KnownBugALateHandoverOrWake...`. A fix needs new evidence: the frames, or each site's stalls. |
| MP9 | no fix here | It needs a PLC, a serial line, a radio and a running systemd. Neither Debian nor conda-forge has [a compiler for the Structured Text](structured-text-compiled.md). Nothing was run. |

## Flaky tests

| id | state | what was changed and run |
| --- | --- | --- |
| FL3 | fixed | strace kills the run at its fifth write to the ledger, so no timing is left. 12 of 12 runs passed. |
| FL4 | not reached | Nothing was run beyond [the earlier 129 repeats](firefox-test-failure.md). |
| FL5 | open | These tests are deterministic, so they fail at a change and never by chance. One mark is not strict, in `tests/cluster/test_one_machine.py`, and it is of a test in real time. |
| FL6 | open | It names no single cause. None of the repeats in this entry failed. |
| FL7 | not reproducible | 20 of 20 runs passed. `apply` can still return before a boot, which `wait_for_reading` allows for. |
| FL8 | partly fixed | The RTU test's 1.5 s now start when the program has configured the port. 12 of 12 runs passed. [The slow rotations](access-limits-without-a-fix.md) did not recur. The failover test's empty row was not reached. |

[tests-weakened-by-the-fixes.md](tests-weakened-by-the-fixes.md) has the outcome of each of its rows.
