# Where the guard keeps its memory

**Status.** Partly replaced. The PLC still holds the guard's memory, but [control-block-version-2](control-block-version-2.md) changed how it holds lockouts and starts.

## Problem

Minimum run, minimum rest, starts per hour and lockouts must hold across restarts, and a disk may come back empty or old.
A rolled-back disk looks valid, so nothing read from it can prove that a start is allowed.

## Options

These were decided by argument, not by measurement.

| option | verdict |
| --- | --- |
| Replay the log at boot | Wrong after a rollback: the starts of the lost minutes are missing. It also misses the starts that the pump's own floats made while the controller was down. |
| A bare start counter, and assume the worst after a boot | Safe, but at 6 starts an hour the worst case is no start for up to an hour. Equipment protection outranks the flood level, so a 10 s reboot could flood a wet well. |
| Spread starts evenly, one in 600 s, and wait 600 s after a boot | Bounds the wait, but forbids the bursts of starts that a storm needs, and still floods small wells. |
| The I/O module reports the time in the present run state and the starts of the last hour | Chosen. It asks of the hardware what a motor protection relay keeps anyway, and the guard needs no stored state. |

The lockout latch is in the same hardware and carries the id of the order that set it. Without the id, a disk rolled back
to an old `release` order would clear a newer lockout with a crew inside.

One thing the hardware cannot tell: a command of the previous boot may still be in flight. So after any boot but the
first, a controller waits 10 s, the lifetime of a command.

## An implausible sample

The choice was between the local rule on a bad reading, freezing the actuator, and giving it to the hardware. The local
rule needs the level, and a frozen gate holds back blind. So the controller sends neither command nor heartbeat. One spike
then costs nothing, and a lasting fault returns the site to passive behaviour after 60 s.

A stuck sensor is recognised by the absence of noise. The first draft used one repeat limit for all readings, but an empty
node reads 0 more than half the time, so zero needs 60 repeats where other values need 15.

## Wrong guesses

- The clock-jump alarm compared the wall clock with an offset of 0, and so fired at every boot. The first sample now sets
  the offset.
- Sites with no parent never get news, and were counted as falling back at every decision.
- A lockout first froze a pump as it stood, which could leave it running dry beside a crew. It now stops the pump.
- With the real arrival time as a command's time, a change at T + 0.1 s blocks the decision at T + 10 s, and real gates
  would move half as often as simulated ones. The plant dates a command from the sample period in which it acts.
