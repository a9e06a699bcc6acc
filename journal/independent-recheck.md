# The independent check, after the speed work

**Status.** Finding 2, an emptied disk without a second copy, is fixed; see [log-replicas](log-replicas.md).

## Problem

The speed work rewrote the send schedule, idle samples, the upload, operators' orders, the disk layer, the plant's sampling
and the wake-ups of real processes. [The first check](independent-check.md) knew nothing of orders, and nothing of what a site
must do *during* a fault. So the promises were listed again from the documents, before reading the checker, and the two
lists were compared.

## The list

The first 31 rules covered what [the first entry](independent-check.md#what-is-promised) lists. These were missing:

| promise | statement | new rule |
| --- | --- | --- |
| P1 | no command in the 20 s after a reboot, or while the sensor is suspect | `boot_delay`, `suspect_sensor` |
| P1 | a stuck sensor raises its alarm in time, at an idle site too | `stuck_sensor` |
| P1 | a gate opens fully within 60 s of a high level | `high_level` |
| P1 | a site cut off from its parent is on the local rule within 70 s | `local_rule` |
| P1 | the hardware takes over from a dead or paused controller | `hardware_takeover` |
| P1 | nothing moves a locked-out actuator, and the last order is in force at the end | `lockout`, `latch` |
| P1 | an override has the operator's setting, and ends on time | `override_setting` |
| P2 | an order that the operator saw confirmed stays stored, and its site logs it with the author | `order_stored`, `order_logged` |
| P2 | each epoch starts with a boot; each command has an outcome | `boot_record`, `outcome_logged` |
| P2 | the database is sound, with no conflict or held record, and agrees with the summary | `database`, `record_count` |
| P3 | readings are cumulative, end with a final one, and come every 60 s or 15 minutes | `cumulative`, `reading_period` |
| P4 | the loan of a dead or cut-off site ends by itself | `loan_expiry` |
| recovery | after the faults, no site stays in fallback or under the hardware | `recovery.mode`, `recovery.control` |

Each fails on an altered copy of a run. Two more were checked by the script that sent the signals: no process outlives the
launcher, and a record that the live database once showed never changes, and vanishes only with two disks.

Promised, but not visible from outside: the sync before an action, the balance at each minute, the float's trip, holding 0
after a reboot (the trace keeps the previous boot's holding), the priority of control frames, and authentication.

## Method

- **The harsh storm** is `cells` with 24 faults: power loss at 30% and at all of the sites, pauses, crashes between write, sync
  and send, partitions both ways and one way, lost and rolled-back disks inside those partitions, bit flips, replayed,
  duplicated and reordered datagrams, a killed and a paused plant, and a historian that is down, emptied and rolled back.
- **Signals.** Each simulated minute, 1 controller in 400 gets SIGKILL, or SIGSTOP for 3 to 200 s. The plant or the historian
  gets one about every 1,000 s.
- **Orders.** About 130 overrides, lockouts and releases at random times, with each answer recorded. In the harsh storm
  some wait behind a partition while the historian loses its disk and the site loses power.
- **Random storms** are a generated city of 400 sites with 22 random faults at named sites, for 4 h.

## First round

| run | commit | result |
| --- | --- | --- |
| `faults.toml`, 2,400 processes, 6 h at 60x, overloaded machine | `618d86a` | clean |
| the harsh storm, simulator | `618d86a` | clean |
| the harsh storm, 2,400 processes, 1,773 signals, 131 orders | `618d86a` | 96 of 71,481 commands break `boot_delay` |
| 16 random storms in the simulator; 8 as processes at 150x with signals and orders | `d2117a3` | clean, after the corrections below |
| `cells` scattered over 6 launchers on loopback, 4 of them killed and 1 emptied, 85 orders | `8c3ba3f` | clean |

The audit was clean in all of them.

## Findings

1. **A rebooted site commanded after 15 s, not 20.** The code waited for more than 10 s, and the 20 s came only from the
   decisions at 0, 10 and 20 s. A real process that missed its third sample decided at 15 s: 75 of 1,440 reboots under load,
   and none of 1,168 in the simulator. The previous boot's command had expired by then, so no other limit broke. The code now
   waits the 20 s that the manual states.
2. **A site's emptied disk is never refilled.** From then on the historian has the only copy of its earlier records, and a
   later loss of the historian's disk turns them into a gap: 1,093 records at 114 sites in one random storm. The same happens
   if the site's disk goes before the historian's refill, which takes up to 45 minutes at a site that missed the request.
   It takes two destroyed disks and is never silent, but the manual did not say so. It does now. Confirmed orders survived
   every such case, from the gateways' copies.
3. **Two labels of `releases.csv` were undocumented:** `override` under a lockout, and `hardware` for a stuck actuator.

## Wrong guesses

Five new rules failed on the random storms through the checker's fault, and were corrected:

| rule | the wrong assumption |
| --- | --- |
| `loan_expiry` | that a loan is counted for the site's own stroke. The manual says the city's slowest |
| `local_rule` | that a site paused into a partition logs its fallback before its first command. Both have one sample's time |
| `lockout` | that `hardware` always means the fail-safe, and that a release's record cannot be in a gap |
| `hardware_takeover` | that every lockout has a record. The latch outlives the disk |
| `order_logged` | that an acknowledged record outlives both disks (finding 2) |

Two older rules had never met an order. `outcome` now skips latches, which the trace lacks, and `pump_run` skips a run that a
lockout stopped. A reviewer who had not written these found the second too wide, since it skipped rests too, and it was narrowed.

## After the last fix

On commit `96dfe90`, built without the compiler's profile. Each run is the first 6 h of `cells` on 2,400 processes. The first
two shared one loaded machine.

| run | applied commands | deadlines missed | river spill, m3 | audit | independent check |
| --- | ---: | ---: | ---: | --- | --- |
| `faults.toml` at 60x | 61,873 | 129,134 | 90,379 | clean | clean, 43 rules |
| the harsh storm at 60x, with 1,469 signals and 134 orders | 70,206 | 600,849 | 118,748 | clean | clean, 51 rules |
| scattered over 6 machines of 4 cores at 50x, with 85 orders | 68,225 | 184,969 | 123,730 | clean | clean, 47 rules |

A rule runs only where its case occurs. The six machines had, in turn: a power loss on one, a partition, a pause, a power loss on
the historian's, one destroyed and replaced with an empty disk, a power loss on the plant's, and a one-way partition. The rules
for faults at named sites could not run there.

What the documented limits exempted:

- 202 applied commands in the harsh storm, and 40 on the destroyed machine, were lost with a disk. A gap stands for each.
- In the harsh storm 67 records that the live database had shown were gone at the end, at 16 sites. The two sites that were
  examined had lost their disk before the rolled-back historian was refilled (finding 2). No record changed.
- Seven orders were sent during the historian's outage, and the operator was told that they had failed. All 212 that were
  confirmed stayed stored.
- On the six machines, lost lease rows left 18,744 offers and 22,653 release minutes unchecked.
- The two runs with orders flooded 1,964 and 922 m3, all but 10 m3 of it at sites with a lockout, which outranks the flood level.
