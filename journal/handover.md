# A planned restart hands its state over

**Status.** Not in the product. In today's code and manual, a handover is a site's return of its actuators to the PLC; see [fallback-floods-streets](fallback-floods-streets.md).

**This design was built and then left out.** It only lowers the spill of a restart in a storm, which the manual advises against, and no fix
rests on it. It copies the lease state between processes as raw bytes, so every correction of that state would have needed a format of
its own. `benchmarks/outage_cost.py` went with it. The rest of this page describes what was built.

## The problem

`stormmesh restart` at the peak of a storm cost 10 to 15% more spill on a 320-site city (`rollout.md`). By rule 5 a rebooted site holds nothing
and grants nothing for minutes, and it has lost its estimates and its record of wear. The last was not known to matter: with a crash for
each restart, a gate exceeded 12 reversals in an hour in all six of Lindmere's storms.

## Options

| question | option | verdict |
| --- | --- | --- |
| the time between the processes | unknown, so assume the worst for each timer | a loan must then end at once at its holder and late at its grantor, and a waiver the other way round. Two new cases in every count. Not built |
| | the I/O module's millisecond counter | a relay may have no control block, and a PLC can restart its counter. Not built |
| | **the machine's clock runs on** | chosen. `execv` keeps `CLOCK_MONOTONIC_RAW`, so the restart is a pause, which the protocol already survives |
| the epoch in frames | the new boot's | every grant is refused until the parent has a report, and acknowledgements are lost for a round trip. Not built |
| | **that of the last boot without a handover** | chosen. Neighbours notice nothing. The byte could repeat after 256 restarts, so the 129th in a row has no handover |
| the medium | the disk | a rolled-back disk at a site without a boot counter repeats both the epoch and the handover, and a machine's reboot needs an identity of the clock. Not built |
| | **an anonymous file that `execv` inherits** | chosen. It cannot outlive the clock. A replay remains possible through a downgrade and an upgrade, and the epoch refuses it |
| the law's state | a list of fields for each class, with a version | every change of the law would change a stored format. Not built |
| | **its bytes, only for the same version and configuration** | chosen. An upgrade to a new version keeps the leases and estimates afresh |

The price of the last: no class in `OwnerLaw::visit_state` may hold a pointer. The compiler refuses references but not pointers, so only
the tests on real processes would show one.

## The model

`save` copies a site's state and stops the site, a tick ages the copy, and a boot may resume from it or not. The three new configurations
hold in 5.5 million states. Four mutants are caught: a replayed handover, a torn one that keeps one branch's old count, a clock that stops
during the restart, and a process that acts on after saving. The replay on the real classes now passes the state through `write_state` and `read_state`.

## Results

The city of `rollout.md`: `generate --sites 320 --seed 3` of 12c0ac0, 6 h, one restart every 6 s from the peak of the rain, upstream first. Mean spill in m3 over eight
seeds of the radio and the sensors, whose range is about 300.

| what the new process gets | spill | change |
| --- | ---: | ---: |
| no restart | 2,229 | |
| nothing, as after a crash | 2,462 | +10.5% |
| only the estimates | 2,473 | +10.9% |
| only the leases, as in an upgrade | 2,247 | +0.8% |
| both | 2,269 | +1.8% |

I expected the estimates to be half of it. They are worth nothing in spill, and stay for the record of wear: the most reversals in an hour were 10 without
them, and 8 or 9 with. On a later law the same runs gave 2,214 with no restart, 2,478 with crashes and 2,207 with handovers. Starting 30 minutes later they gave
2,615 (+18%) and 2,216 (+0.1%).

`benchmarks/outage_cost.py` on that law gives -0.2% on Lindmere's six storms, and 0.0% on 46 new cities (seeds 8101 and 8102).

`fault_search --restarts` passed 799 of 800 seeds. In 8000079 an owner offers 2% over its capacity in the run's last sample, 20 minutes or more after the last fault, so I do not
count it to the handover; it is not traced. The search catches both planted bugs within three seeds.

## Not done

The reboot after `apply` has no handover, although a changed limit leaves the leases valid and the checksum would refuse changed shares. `systemctl restart`
has none either, since the memory ends with the process.

## A test that mistook a grant of 0 for a lost handover

The cluster test required a positive allocation in each site's first command after a restart. It failed on a loaded machine, and I suspected
the load, but it failed in 12 runs of 12, at one site each time: the regulator R14 had held a valid grant of 0 since 325 s before the restart.
Exempting such sites would leave the test's power to the law's tuning. It now restarts a second time, 20 minutes into a radio outage, when
every lease has returned to its share. All eight sites with an actuator then command on their shares; with a crash for that restart, five command on 0.
