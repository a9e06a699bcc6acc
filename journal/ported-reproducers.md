# Porting the reproducers to logins and control block version 2

## Problem

Of the 126 scripts for fixed bugs, 82 passed, 2 showed a bug and 42 had no verdict. The harnesses waited for an operator key that `watch` no longer prints.
Several passes meant little too: those PLCs had control block version 1, so their sites ran in shadow mode and drove nothing. [An earlier port](stale-reproducers.md) was not kept.

[ported-reproducers.patch](ported-reproducers.patch) is the port, which `../shared/reproducers` now has, so skip `patch` below. It needs python3-pymodbus, and the programs of 12c0ac0, which need libmodbus, for two scripts.

```sh
cp -r ../shared/reproducers ../shared/cases DIR && chmod -R u+w DIR
patch -d DIR/reproducers -p1 < journal/ported-reproducers.patch
STORMMESH_BIN=$PWD/build/bin STORMMESH_SOURCE=$PWD STORMMESH_OLD_BIN=OLD STORMMESH_SWMM_LIBRARY=LIBRARY \
  /usr/bin/python3 DIR/reproducers/run_all.py --jobs 4 --out DIR/output
```

## Changes

| break | port |
| --- | --- |
| Control block version 2 | Every PLC runs `examples/pilot/plc_program.py`, with the test stamp. A pump's cut-out is fitted and never acts, so that the controller must stop it. |
| Logins | The scripts that POST add an account and a token for each author. The checks of a blank author and a wrong `Host` run before that, since a missing login would refuse them anyway. |
| A meter's rise far below the crest is unknown | The level first rises to 0.1 m below it. |
| `restore` refuses a relative store | The harnesses pass `--store`, except in the script of that bug. |
| Ring slots have two more bits of the kind | The reader takes them out of the sequence. That was the false bug of `boot_without_samples_stops_relay`. |
| `active_alarm` has an `outfall` label | Two scripts name the whole series. That was the false bug of `retired_site_total_reads_complete`. |
| An unconfirmed override ends as `unknown` | Two scripts accept that in their set-up. |
| The local latch is a switch, and the PLC has slots | Three scripts use the switch, or empty the slots. |
| A real meter logs once a minute, and a gate commands less | `ring_resend_delays_lockout` has 900 meters for 110. `ring_not_resized_by_apply` fills its ring with 10 meters, and has no gauge. |
| A release takes several round trips | `delayed_release_ends_later_lockout` stalls the link at each of them in turn. |
| The upgrade needs a new PLC program | `restore_revives_released_orders` loads it. |

One check is not the same. `upgrade_drops_override` required an override to last through an upgrade, which now puts the site in shadow mode, as the changelog says. It requires only that the dashboard does not show the override as in force while the gate is elsewhere.

## Results

Apart from the two scripts of the upgrade, 17 changed in their own text. Each shows its bug on 262807e, with the original harness, whose PLC that commit needs, and without the lines that it cannot run.
The unchanged scripts were not run there again, so the ported PLCs themselves have not been seen to show a bug.

| commit | scripts | pass | show a bug | no verdict |
| --- | --- | --: | --: | --: |
| 5901b3ba | all 126 | 126 | 0 | 0 |
| e6119a02 | `leads`, `log`, `plc` and `study` | 62 | 0 | 1 |
| ad8d7c51 | `orders`, `record`, `ring_resend_delays_lockout`, and 17 of `operator` | 56 | 0 | 1 |

The whole set takes 36 minutes with four jobs on a busy machine. On e6119a02 the one without a verdict was `ring_resend_delays_lockout`, which did not log its 100,000 records in time, at a load average near 150 on 32 cores.
On ad8d7c51 it was `removal_behind_revoked_relay`, whose first spill was not booked. It may have preceded the meter's first reading; [it can](checks-made-strict.md).
The bug of `restore_writes_unused_store` was still a known issue on 3cb40b1b; `restore` now refuses that case.

## Wrong guesses

1. The first port of `delayed_release_ends_later_lockout` gave its second lockout on the command line, which needs no account. It then passed on 262807e too, presumably because that command's datagrams push the delayed ones out of the replay window.
2. `restore_writes_unused_store` seemed to lose a spill after the restore. Its second spill came 15 minutes after the boot, at a level of 0.3 m, so it was rightly unknown.

## After the fixes of the bug round

A tester ran the 226 scripts on 210266ca, with their files in memory. 199 passed at once, five on a rerun under less load, and five after [a second port](second-port-of-the-reproducers.patch). Twelve were open bugs, and five need old programs.

Two of the ported scripts now set `design_storm_mm_per_h = 0`, since safe depths leave their tanks to the model. One expects the opposite of before, because a deployment now counts any flow. No port was seen to fail on the commit that had its bug.

217 of them ran again 24 commits later. `plc_boot_counter_repeats_epoch` failed in 1 of 21 runs, with 465 L not booked but distinct epochs. Its set-up does not wait for the meter's first reading, which may explain that; it was not traced.

## At the end of the round

All 226 scripts ran on bf6bc8ca with the second port, the programs of 839d36b and 12c0ac0, and their files in memory. 221 passed at once, and three once the Python module lay beside the programs.
`stale_copy_undoes_revocation` timed out in its set-up under a load of over 100, waiting for its first spill, and passed when repeated; that was not traced. `wide_junction_drops_branches` shows CL7, so `run_all.py` exits 1.
