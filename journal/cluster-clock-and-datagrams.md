# One clock for pacing, ages and replay protection

**Status.** Partly replaced. The clock remains, but [one-program](one-program.md) replaced the AES-CMAC datagrams with a deployment's transport.

## Problem

A thousand machines must pace one storm, count network delay in each frame's age, and refuse replayed datagrams. Any of them
may return with an empty disk, and their wall clocks may jump. These choices were made by argument; the measurements at the
end only confirm them.

## The clock

| option | verdict |
| --- | --- |
| Wall clocks under NTP | A step moves every lease, and there is no error bound to record. |
| Each controller infers time from its samples | Gives a lower bound only, and stops with the plant. |
| Each launcher measures its monotonic clock against the plant's machine, and shares a read-only page | Chosen: one exchange for each machine, not each site. |

The first plan added both machines' error bounds to each frame's age. That is unnecessary. Every stamp is a label on the same
clock, so the errors of the relays cancel, and an age is the receiver's reading less the plant's own label on the sample. The
one error left, the last receiver's, cannot break P1, because the plant judges `not_after` on its own clock.

The plant's machine may lose power too. Saving a time in the future, as a lease on the clock, would make every other machine
jump forward when it returns early. Instead it restarts from the time last saved, and moves forward to the latest time that
any request proves. A replayed request proves only an older time, so it is harmless.

## Replay protection

| option | verdict |
| --- | --- |
| AES-CCM with a counter, as in 802.15.4 | The counter must survive an empty disk, and a repeated nonce voids the cipher's guarantees. |
| A counter under the boot epoch | Protects the sender's reboot, but a rebooted receiver accepts old datagrams again. |
| A handshake for each link and boot | Correct, but adds round trips and state to every link. |
| AES-CMAC, with the shared clock as sequence number | Chosen. It needs no nonce and nothing stored. |

A sender stamps the earliest that the true time can be, and a receiver refuses anything up to the latest that it could have
been at its boot. Keys depend on a random run id, so that two runs with one secret share none. The time service hands out
that id before there is a clock, and so uses a nonce instead.

## Measured

On 8 to 250 machines the largest error bound was 1.6 to 3.6 ms, and 8.3 ms on a historian's machine that had just lost
power. In that same run, wall clocks stepped by -2 days, -90 s, +10 minutes and +3 hours in mid-storm, the plant's included:
0.02% of deadlines were missed and no hardware tripped.
