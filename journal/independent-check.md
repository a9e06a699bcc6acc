# The independent check

## Problem

The audit was written with the product, from evidence that the product chose. A misreading shared by both would pass.
`tests/independent/` was written from the documents, without reading `src/audit`. One constant came from the product's
source because no document gave it: a pump's dry-run depth is half its shutoff depth.

## What is promised

| promise | statement | rules |
| --- | --- | --- |
| P1 | a command acts within 10 s of its sample, on news at most 60 s old | `sample_age`, `data_age` |
| P1 | no holding back above `max_depth_m` | `flood_level` |
| P1 | one change in 10 s; keys only increase; an override needs an order | `change_interval`, `key_order`, `override_order` |
| P1 | no dry running; minimum run, minimum rest and starts per hour, across restarts | `dry_run`, `pump_run`, `pump_rest`, `pump_starts` |
| P2 | every applied command is in the historian, dated no later than its action, with a true outcome | `command_logged`, `logged_before_action`, `outcome` |
| P2 | each log is in order with no hole or duplicate, and reaches its end; only a damaged disk leaves a gap | `key_sequence`, `time_order`, `final_record`, `gap_cause` |
| P3 | the balance closes to 0 ml with the logged spills, each from one logger | `balance`, `spill_total`, `outfall`, `totaliser` |
| P4 | holdings within the offer, a relay's offer within its holding, an owner's within the model, releases within the holding | `P4.1` to `P4.4` |
| formats | the keys of `summary.json`, the columns of `records` and of the trace | `format.*` |

Not checked by this first version: the sync before an action, plausible samples, the 60 s to open fully, the
hardware's trip times, lockouts, the balance at each minute, and authentication.

## Runs

| run | commit | result |
| --- | --- | --- |
| `faults.toml`, simulator, 24 h | 8312680 | 20 of 114,528 commands break `P1.flood_level` |
| `faults.toml`, 2,400 processes, 6 h at 40x on a loaded machine | 8312680 | 21 of 61,348 do |
| 60 sites at 120x, 3 seeds, with 451 SIGKILL and 522 SIGSTOP of controllers, 15 and 16 of the plant, and 8 and 22 of the historian, sent from outside | 8312680 | 2 do |
| `cells`, 6 h, nine storms on 50 machines and one on 250, with machine faults | older builds | 65 to 98 in each do; two of the four oldest also break `P4.4`, in 5 and 13 minutes |
| `faults.toml`, simulator, 24 h | afd4549 | no violation in 118,568 commands |
| `faults.toml`, 2,400 processes, 4.5 h at 60x on a loaded machine, 181,198 missed deadlines | afd4549 | no violation in 43,281 commands |
| the three runs with signals from outside | afd4549 | no violation |
| three generated cities of 300 sites, `cloudburst` and `heavy`, 10 h | afd4549 | no violation |

No other rule failed. An eleventh storm on 50 machines left no `summary.json` and could not be checked.

## Findings

1. **Gates held back above the limit.** The guard compared a noisy reading with `max_depth_m`, and the law kept the level
   within the noise of it. Gates as little as 6% open were commanded at true depths up to 14 mm over, while the audit
   reported no violation. The guard now keeps four standard deviations under the limit (afd4549); the checker has no
   tolerance. Noise is unbounded, so this makes the case rare, not impossible.
2. **The `P4.4` failures** are gates stepped shut under `mesh` after a hardware trip, a bug that was already fixed. The six
   storms of later builds do not have it.
3. **A third of the water escapes part 4.** In the simulator's run 740,000 of 2,309,000 m3 was released under `safety`, and
   only 153 of 33,055 `safety` commands were above `max_depth_m`. The label covers every release that the law makes to stay
   under the limit. An outside checker cannot tell whether it was needed.
4. **Part 3 is loose.** A reach's whole volume over 60 s allows the plant inlet 337,000 L/s behind a 6,000 L/s outlet. It
   offered up to 17,500, and no owner passed 10% of its bound. The rule catches only gross errors.
5. **A lost disk loses applied commands**, 5 or 6 in `faults.toml`, each under a `gap`. This is a documented limit.

A wrong guess: seven short pump runs were the checker's error. The hardware had run the pump until the instant of the
command, so the command was no start. The trace does not show the hardware's switching, so such runs are counted as unchecked.

A fault with `fraction` does not name its sites. The checker lets it explain that many distinct sites, whichever they are.

## Two fault tests that were changed after they failed

**`RainOnset.ShippedScheduleKeepsNewsFreshWithoutCollisions`** went from no fallback to under 1%. Zero was wrong, because a
decision at time 0 precedes every frame, but 1% was not as strict: it allowed about 290 fallbacks in mid-storm. Allowing
only the decisions at time 0 was wrong too: one of 110 sites has no news at its second decision either. The test now
requires that every site joins the mesh within the test's own 22 s and never falls back again.

**Recovery in the fault search** went from one instant to the last 15 minutes. The old test was wrong: on a lossy radio a
correct site can be in fallback at any given instant. The new one passes a fallback that began in the last minute, which
is that error, and fails a site that flaps, which the old one passed. It also passes a site that is down with `mesh` as its
last mode, but such a site has no final record and fails as an undrained log. Accepted unchanged.

## Repeated before the speed work

On commit `5f3d362`:

| run | audit | independent check |
| --- | --- | --- |
| `faults.toml` as 2,400 processes, 5.6 h at speed 50, on a loaded machine | clean | clean |
| a generated city of 400 sites scattered over 6 machines at speed 80, with a real power loss on one machine and on the historian's, a partition and a pause | clean | clean |
| 10,000 broad and 10,000 races fault seeds | clean | not run |

Each of the three earlier sweeps of 10,000 broad seeds on late commits had found one new failure
([fault-search.md](fault-search.md)), and any change to the law gives every seed a new history. So a clean sweep bounds the
failure rate near 1 in 10,000; it does not show that none is left.

[independent-recheck.md](independent-recheck.md) repeats the check after the speed work.
