# Review of the checks that changed after `262807e`

**Status.** A review of an earlier commit. Several of its expected failures are fixed; [the known issues](../README.md#known-issues) list those that remain.

An independent review, by a model that wrote none of them, read the differences from `262807e` in `tests/`, `src/simulation/audit/` and `benchmarks/`,
up to `80d040f`. Its verdicts are model-labelled. They come from reading, unless a run is named. It ran nothing under the sanitizers, and did not take each fix out
to see its test fail.

## Weaker, and restored

| change | what it let pass | now |
| --- | --- | --- |
| After a lost disk, a PLC site's epoch is above 1, not 2 | A clock epoch, with the PLC's count ignored. Run with that count zeroed, the test passed. | The count is above any clock epoch, and that run fails. |
| Deployment tests start new sites with `--last-epoch 0` | A whole deployment that cannot start as the manual says | One test starts all ten sites without it. |
| The expected failure of `rotate-keys` | Any error, and any number of old keys | One kind of failure, and one key |
| Meters: any fault may mark a step of a meter that wraps | Water lost in a brief blip | A brief blip is no cause. |
| P4 goes unchecked after a launcher's restart while the site inherits leases | A site that inherits for ever | Bounded by the lease period |
| `steep-gates-drain-too-far` had a `known_harm` for `mesh` | A regression: it passed at `262807e` | The law was changed, and the entry is gone. |

## Weaker, and kept

| change | reason |
| --- | --- |
| P4, part 4: a recorded draw adds the site's overflow share to its holding | It replaces the overflow's capacity in part 3. Above its runoff threshold, part 4 still does not bound a site that draws. |
| `local` leaves the actuators to the city's own operation | Its checks on harm, and `loss-to-local`, can now hardly fail. That its expected failures are gone shows no better law. |
| P2: on real disks, a gap is explained if the boot's last key is before a stored record | That proves that the disk lacked a synced record, though not why. |
| P2 and P4: the dates of a site whose I/O clock was stepped | Only at that site, by that step. Those seeds date acknowledgements up to 60 s late. |
| P4: an uncontrolled minute's shortfall drains the excess | The manual always said so. |
| Meters: more accepted causes of a mark; no alarm is required for a jump while the meter shows 0 | A mark says "at least", and nobody can see such a jump. The allowance for unmarked water is narrower. |
| An idle site may send 9 frames a period, not 3 | The cost of the keepalives that show a crash in dry weather |
| Flood flows within a step of the trial; the cloudburst tests; a suspect inlet keeps half the metering tolerance | They follow a new law, and are no evidence that it is right. |
| The stuck gate's test gives an override, `SiteLoopTest` has no parent, and the store's fixtures have no replicas | Otherwise nothing would be driven or acknowledged. The assertions are the same. |
| The test of the tile "what the radios buy" is deleted | So is the tile. |
| Tests give `rotate-keys` 300 s, not 36 | This review's own change; see below. |

## As strict, or stricter

- **As strict:** the moved fixtures of meters and operators; an empty `-wal` file for none; clock epochs in the tests of boots and replicas; the command reason
  `hardware`; the report's new wording; a trip's alarm in the sample of the sixth failed command; a refused backup in `--full-gateways`, which excuses no loss.
- **Stricter:** P4's parts 3 and 5, and draws without runoff; a rolled-back list of acknowledgements; recovery by true state; the excuse for lost records;
  bounds on `known_harm`; the guard's takeover; the estimate on a half-hour storm. The override that arrives just before its expiry now runs at 12 phases, not one.

## Failures by chance

Nearly all new C++ tests run on virtual time with fixed seeds. No new test has a fixed sleep, and fixed ports are on the test's own loopback address. The new tests on
real processes that looked most exposed were each run 3 to 40 times, at a load average of 90 to 120 on 32 cores, and none failed.

- Six of about 90 key rotations with no fault took 16 to 21 s instead of about 3, which is 13 to 17 minutes of the deployment's time. The command gives up after 30. The
  tests now wait longer. This review did not find the cause.
- `test_rtu_sends_no_request_into_a_frame_that_is_still_on_the_line` asserts on real time. It passed 40 of 40. It checks nothing if the program takes 1.5 s to start.
- The test of a failed sync in `restore` needs `ptrace`, as the leak sanitizer does.

## The 19 weak checks that were known at `262807e`

| | check | state |
| --: | --- | --- |
| 1 | The suite ran only seeds that pass | Fixed for the nine known seeds, and the four later ones that broke P4. A change of the law or the mix changes what a seed does, so a pass need not show its old cause fixed. |
| 2 | The old-disk order test froze the gateways | Fixed: two more tests leave them running. |
| 3 | Harm as expected failures without bounds | Fixed: none of those is left. `test_known_harm` has bounds. |
| 4 | P4's part 3 could hardly fail at an overflow | Fixed there. Part of the weakness moved to part 4, as above. |
| 5 | Two disk losses within 30 minutes excused a whole seed | Narrowed to the sites whose four copies are destroyed. Orders are excused at every site if one of those is a gateway. |
| 6 | Seven checks changed after they failed | Verified, below. |
| 7 | Wide exemptions in P4's part 4 | Open. The flood flow, the full depth and "left to the model" still come from commissioning, and the audit cannot check why a site handed over. |
| 8 | A sensor fault suspends the rules on true depth and releases | Open |
| 9 | The outside check and the fuzzers are not in CI | Open. The gap that the last outside run could not explain now has a cause and a test. |
| 10 | The independent check drops four rules after a missed deadline, and some excuses cover a whole run | Open. The five corrections in [concurrent-faults.md](concurrent-faults.md#wrong-rules-of-the-checker) are sound as described, except that the last avoids the death of every launcher; `test_resumed_runs.py` now has that case. |
| 11 | The chaos tests skip or weaken on a slow machine | Open. The fault search catches the planted bug that they miss. |
| 12 | One failure in Firefox | [Cause unknown](firefox-test-failure.md); one race is fixed. |
| 13 | The failover test's empty row; a start-up race | The first is still only a likely cause. The second's fix waits for a record at 1 s, not 0, and is as strict. |
| 14 | The differential test's tolerance | Open |
| 15 | The estimate's tests on an easier storm | Fixed: they run both storms. |
| 16 | Tests skip without their tools | Open. CI installs SWMM and geckodriver; `make test` does not. |
| 17 | No physical PLC, serial line or systemd | Open. Steps of a site's I/O clock are now in the fault search. |
| 18 | The small spin model; no test of directory syncs | Open |
| 19 | The profile run tolerates a broken promise; three warnings are off in optimised builds | Unchanged. The profile run is no test, and the sanitized build keeps those warnings. |

[review.md](review.md) judges the seven of row 6. Ten commits that it cites are not in this history, so its verdicts were checked against the code:

| check | verdict |
| --- | --- |
| A release by name may be refused | Weaker, only where row 5 applies and the historian shows no author. `KnownOrderIssues` has that bug. |
| Water missing between a meter's fall and its return | Weaker, only by the true spill of an interval that `spills.csv` marks |
| The second epoch in `test_history.py` | As strict: it must be a clock epoch. |
| `hardware_trip_count` | Restored: every trip counts, which is stricter than that page says. |
| Meters on `--family standard` | Restored: the same 40 seeds also run on mixed cities. |
| Dry pump starts on going live | Restored |
| `SiteHost` storage | As strict: the largest controller is built in one `ControllerStorage`, and its whole state is under 32 KiB. |
