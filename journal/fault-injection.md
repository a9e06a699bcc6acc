# One implementation of each fault, inside the site's host

## Problem

Faults must mean the same in the simulator and in real processes, or a clean search in one says nothing about the other.
A controller has no exceptions and no threads, so it cannot be interrupted inside a call.

## Decisions

**A site applies its own faults.** `SiteHost` takes a timeline of plain data and does no I/O. The alternative, a launcher that
signals processes, cannot tear a write or stop at a chosen step.

**A write cache, not an undo log.** Both can drop unsynced writes. An undo log needs a read before each write, and a real
`SIGKILL` would keep the writes. With a cache, a killed process loses them for real.

**A crash at a step is a latch.** When the disk or the command path reaches the step, every later write, sync and send of that
call fails, and the controller is then destroyed. Nothing that it computed after the step is visible.

**A pause that starts with a sample holds that cycle's commands.** Otherwise a pause on virtual time always falls between
calls and never tests `not_after`. The first test of this paused at fixed times, and stopped meeting any command when the
control law began to move gates less often. It now takes a command from the calm run and pauses exactly there.

**Datagram faults go through the real authentication.** Dropping a corrupt frame by decree would test nothing, and sealing
every frame would add a cipher operation to each reception. Frames are sealed only on links with such a fault in force. With
duplicates, forgeries and replays the water is then identical to the calm run's, which the tests assert.

**A killed plant resumes from its journal in the simulator too**, and must end with exactly the ledger of a paused one.

**Every clock drifts by up to 40 ppm, always**, from a random origin at each boot, so no run can depend on equal clocks.

## Found

The first run of the test of each kind found two bugs: a false clock-jump alarm at every boot, and a gate that released 80 L/s
against a holding of 23 L/s three minutes after a reboot that followed a hardware trip.

The test of `clock_jump` first required spill within 2% of the calm run's, and later failed at 2.1%. The test was wrong: the
alarm's upload shifts the radio's random draws, and six seeds of that city alone spread from 4,319 to 4,653 m3. It now requires
a bit-identical ledger for jumps of 6 s, -1 h and 24 h.
