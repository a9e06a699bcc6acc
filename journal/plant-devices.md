# Sensors, actuators and the plant's journal

## When a command takes effect

The water moves in 5 s periods, and a command arrives somewhere inside one. The first version dated a change by its
arrival. In the simulator that is the period's start, so nothing showed. With real processes a change at T + 0.1 s makes
the guard's 10 s rule skip the sample at T + 10 s, so real gates would move less often than simulated ones. A change is now
dated from the start of its period, which is also when the water feels it. The arrival time decides only expiry and the
age of the data.

The actuator could enforce the 10 s rule itself, but then the audit's check of the guard could never fail. It refuses only
what the guard cannot know: a decision whose sample had not seen the last change, or a start or stop by the pump's own
floats.

## Noise

A day of Lindmere has 41 million samples, read from many threads or processes, and some twice after a resume. So noise is
a hash of the seed, the gauge and the time, with no state. The sum of the hash's eight bytes is close to normal, with tails
to 4.9 standard deviations, for three multiplications and no table. Four 16-bit fields would cut the tails at 3.5, which
hides the false alarms that a limit check must survive.

Totalisers were first looked up in each site's turn, with a shortcut for a site that logs only its own node. A site also
logs the manholes near it that have no controller, and those lookups took 2.1% of a closed-loop run's profile. One sweep after each step replaced both paths. The scans over actuators and sites were 8% of a passive run's
profile, about 0.1 s a day, and were left simple. (Profiles from a loaded machine.)

## Resuming a killed plant

| option | cost for each period | verdict |
| --- | --- | --- |
| Sync a checkpoint before showing each sample | the whole state | too slow for 12 periods a second, and impossible on SWMM |
| Show totals only as of the last checkpoint | nothing | the depths would still jump back, and the controllers' logs with them |
| Journal the inputs and replay them | 3 bytes a heartbeat, about 50 a command, one sync | chosen |

The plant is a deterministic function of heartbeats, commands and boots, so the journal needs no outputs. The checkpoint is
the journal's first frame, so one rename replaces both and they cannot disagree. Only the last frame can be torn. If an
intact frame follows a bad one, committed data is damaged, and the plant refuses to start rather than show a smaller total.
Evidence rows carry their index in the run, so rows made again after a resume are recognised. A test kills the plant 21
times, with stuck sensors and gates in force, and requires the same bytes as a run that was never killed.
