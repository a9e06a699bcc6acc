# Replay protection and a frame's age without a shared clock

**Status.** Partly replaced. The cluster now uses these sessions too; see [one-program](one-program.md).

## Problem

P1 needs an upper bound on the age of every frame, pauses included. The cluster gets that, and its replay protection, from the
plant's clock. A deployment has no such clock, and a site may boot with an empty disk.

## Options

| option | why not |
| --- | --- |
| NTP time stamps | control would depend on a server, and a step would make old data look new |
| a stored counter, as in 802.15.4 | an old disk repeats it, and it says nothing of age |
| DTLS | it gives no age, and adds a handshake's state to every link at 30% loss |
| assume a largest network delay | a paused receiver finds frames of any age in its socket |
| **stamp each datagram on the receiver's clock** | chosen |

The sender keeps the best lower bound that it has on the receiver's monotonic clock, and lets it run 0.2% slow. That one number
gives the age bound, and is the replay counter too. It keeps rising across the sender's reboots, so the receiver needs one window
for each peer and not one for each boot. My first design rotated a challenge whenever the peer rebooted; the peer then took the
new challenge for a reboot, without end.

A datagram for another boot id gets a stateless empty answer. Nothing is learnt from it, so a replay cannot poison a session.
Because answers echo the request, `watch` and several operators' commands can share one id.

## What it costs

66 bytes a datagram, and a keepalive on a link that has been quiet for 30 s. With clocks at the two extremes of 1,000 ppm, delays
up to 100 s and silences up to a day, 400 random trials never understated an age, and overstated it by at most 10 ms plus 1/240 of
the silence.

Datagrams are encrypted because a new configuration carries new keys.

## The cluster keeps its own scheme

Its channel model needs every frame's slot on one clock, to decide collisions.
