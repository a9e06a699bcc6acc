# The field program is the tested program

**Status.** Partly replaced. [epochs-and-clocks](epochs-and-clocks.md) has today's rule for epochs, in which a clock only raises one.

## Problem

About 2,700 lines ran only in a deployment: boots, link sessions, meters and the historian's service. No fault seed and no
cluster touched them, and nearly every lost or wrong record that a review found was there. The cluster had a second transport
(AES-CMAC on the shared clock), a second serialiser and its own controller and historian. `site-loop.md` had chosen that, and
rejected a plug-in as "a fifth file" that "would hold its own copy of the loop".

## How a cluster can run the real executable

| option | verdict |
| --- | --- |
| A deployment plus `rehearse`, with nothing else | No hop delay, loss or collision, so nothing of the mesh is tested. Modbus needs 2 to 3 round trips a sample: about 50,000 a second at 40 times real time, where the plant's machine managed about 43,000 datagrams a second (`cluster-sample-bundles.md`) |
| The same, with a radio and a PLC proxy in each launcher | Every frame crosses three processes. The proxy sees N ciphertexts and not one broadcast. A link's age bound includes the delay of the way back, so 3 to 5 s a hop would count twice. Torn writes, `crash_at_step`, clock faults and the lease evidence need to be inside the process, so five kinds of test would go |
| `LD_PRELOAD` over libc | Gives disks and clocks, but not the radio's slots or the lease evidence |
| Link the rig into the field program | A utility would install the city model and the fault injector |
| **A device module, `--devices FILE`** | Chosen |

These were judged on paper; only the last was built. The old objection fell once control was inverted. The program owns the loop
and the module only answers `wait_for_input`. It sets the site's time to the next event and returns, so the lagged wake schedule of
`cluster-wakeups.md` survives unchanged. `SiteHost` was split for that: `SiteDevices` serves both hosts. Three hours of
`faults.toml` gave the same treated volume, frames, decisions and records before and after the split.

Details that took thought:

- Debian's static mbedTLS and SQLite cannot go into a shared object, and a second SQLite in one process would be wrong anyway.
  So the programs export their `link` and `historian` layers, and the modules link other archives one by one. They need only libc.
- Frames travel on the program's own links, but to a second socket that wakes nobody. Handshakes use the first socket. On the second
  they would have waited up to 6 s at each of three steps after every boot.
- A cluster's links run on real time, not at `--speed`. The module has the run's clock for ages, and 2,400 keepalives every 25 simulated
  seconds would have doubled the plant's incoming datagrams.
- The programs still take `DIR INDEX` as their first arguments, so scripts that find a site's process keep working.

## Links under NTP

chrony slews `CLOCK_BOOTTIME` by up to 8%. A receiver that lost 2 s refused every stamp until the sender's bound had decayed at 0.2%,
for 970 s. Two changes, each enough for that case:

- Links, ages and leases use `CLOCK_MONOTONIC_RAW` plus the time spent suspended. The I/O clock stays slewed: on the raw clock it would
  leave the date by 30 s in a week at 50 ppm, and reboot the site.
- A sender now lowers its bound when a datagram refutes it, since each also gives an upper bound on the peer's clock. My first design
  answered a stamp from the future with an ordinary keepalive. If both clocks have lost time, each end refuses the other's keepalive and
  answers it, without end. An echo of the sender's own stamp is always valid, and the handshake already had one.

## Revocation

A revoked controller could not tell refusal from a partition, in which it must keep control.

| option | why not |
| --- | --- |
| neighbours say "refused" under the old link key | a stolen neighbour could say so too, and a leaf has only one |
| a hash of a token in each site's file | released files lack it, and `restart` would send old programs a key that they refuse |
| **an HMAC under the site's own order key, which peers store and repeat** | chosen. A replay can only tell the truth |

## Epochs without a PLC counter

An empty disk used to boot after 10 s without an answer, into epoch 1. It now waits. An epoch from the wall clock needs no answer, but
the skipped epochs would read as lost records. Waiting at every boot would also cover a restored disk, but a shadow relay would then
stop its neighbours' control whenever the historian is down.

The count gained a complement, against a flipped bit. I first put it after the old four bytes, and took a zero complement for the old
format. A random test with torn writes reused an epoch at once: a torn first write looks like an old file with a low count. The
checked pair now has bytes of its own.

## What it costs

Lindmere, 9 minutes at speed 12 and the drain, 12c0ac0 beside the new build on a loaded machine, one pair of runs:

| | 12c0ac0 | real programs |
| --- | ---: | ---: |
| controllers' CPU, s | 49.0 | 64.5 |
| plant's CPU, s | 10.0 | 11.0 |
| wake-ups | 657,612 | 685,358 |
| frames | 286,605 | 316,335 |
| private memory of one controller, kB | 280 | 424 |
| deadlines missed; news age p99, s | 0; 76 | 0; 76 |

The extra frames come from other changes between the two builds, so the third more CPU is an upper bound on this change's share. It includes
2,400 starts, each of which now parses TOML and loads a module. The profile is flat: no function has 2% of the samples, and the cipher 1.3%.
The program also runs every sample in full, where `SiteHost` skipped idle ones. I left it, since a one-core machine with 50 sites is 25% busy at
speed 40. The highest speed on one machine was not measured again, and has probably fallen in proportion.

`docs/cluster.md` has the later run on 50 machines, of commit 98b38d0. In the first, of commit 9c2fb30, the promises held while five lost power. The last site booted 75 s after its launcher's
restart, against 40 s before. That is 0.9 real seconds more; the launcher now plans the whole deployment and each program parses its file, but I
did not measure which of them it is. The scripts were first proved on 4 machines with an MTU of 1,500. To see whether 1,000 handshakes with the time service, the plant and the historian
still fit, 1,000 launchers then ran on 102 machines (commit b845f38): all reported, and 5 of 1.3 million deadlines were missed. The three runs took
15.6 core-hours.

A deployment of the 12c0ac0 programs was also upgraded in service, by `stormmesh restart`, one program at a time. It kept its lockout and its spill
total, with no gap.

## What the search found in that rule

With boots in the simulator, a mix of faults for sites without a counter (`fault_search --epochs`) reused an epoch in 7 of 200 seeds. A quiet site's
boot records can lie in a spool for over 10 minutes, so even a historian that never failed had not seen the epoch. Waiting longer cannot be made
safe, because the relay with those records may itself be waiting for its epoch.

| option | verdict |
| --- | --- |
| a floor from the clock | each skipped epoch is a `gap` row, up to 1,000 for a boot |
| always skip a few | marks gaps after every replaced disk, also where nothing is unknown |
| **announce each epoch directly; skip four if the historian has not received the announcement since its start** | chosen. It cured 6 of the 7 seeds |

The seventh remains: a historian whose disk returns to a time before any record of a site, while that site's disk is lost too, takes it for a new site.
It needs both losses in about the first 20 minutes of a site, and showed in 1 of 200 seeds of the final mix.
Skipping there would give every new site false gaps. Four is a judgement: more unseen boots than that, in a row, would still repeat an epoch.

That seed is 145. N14 boots into epochs 1 and 2 at 25 and 345 s, the historian loses its disk at 691 s, and N14 its own at 1,061 s. Its
records are still in the mesh, and it gets epoch 1 again. No small fix is sound, because neither party has any state left about the site: an
answer computed from that state is the same as the first time. These were judged on paper:

| option | why not |
| --- | --- |
| skip four for an unknown site too | its first boot is then epoch 5, and so is its second |
| skip only if the store or a replica has records of other sites | should cure seed 145, but a site added to a running deployment gets four false gaps, and then repeats epoch 5 |
| wait for the spools before answering 0 | the relay that has the records may be down, or waiting for its own epoch |
| reserve the epoch in the replicas before answering | sound, but needs a new replica item and a rule for a new deployment, whose shadow gateways serve no replica until they have an epoch |
| an epoch from the clock, or a random boot id in the key | needs another meaning of gaps between epochs, or a new key in every stored format |

A relay that waits for its epoch puts the sites behind it on the local rule for a long time. Under the earlier gate law, 8 of those 200 seeds then
broke P4 by a release, as some did without any fault. The suite runs the first 10 seeds, which pass under the present law.

## Epochs without a judgement

Skipping four had two more holes than seed 145. A site that is cut off from the historian reboots without an announcement, so after a
new disk it got that unseen epoch again, from a historian that had never failed. And five unseen boots beat the four. Both are
questions about boots that no reachable party knows of, and only the clock bounds those.

| option | verdict |
| --- | --- |
| the clock for every empty disk | sound, and needs no new stored state. But four places in the controller read epoch 1 as "never ran", among them the rule that lets a shadow site go live without waiting out old leases. Every pilot would lose that |
| epoch 1 only from a historian that finds every replica empty | a site added after any restart of the historian would lose it too |
| **epoch 1 once, behind a reservation in the replicas; the clock after that** | chosen |

The rule for a new deployment, which had stopped the reservation before, is that gateways do not wait for theirs. Their records go
straight to the historian, so no relay can bring back an old epoch. Every other site needs a running gateway anyway.
The answer "0" is given once, without a nonce: if that datagram is lost, the site gets a clock epoch, which is safe.

The announcements and the wait of up to an hour for the relays' spools are deleted. A clock epoch shows the same four gap rows as the skip did.
It avoids the low byte of the last known epoch, since that byte is all that a control frame carries.
