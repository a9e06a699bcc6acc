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
to 4.9 standard deviations, with no table. Four 16-bit fields would cut the tails at 3.5, which
hides the false alarms that a limit check must survive.

The hash was SplitMix64's, which is about 65 instructions for 8 gauges because AVX2 cannot multiply 64-bit numbers. A 32-bit
finaliser, with one more multiplication for the second four bytes, took its share of a closed-loop run from 0.58% to 0.30%.
In 110 million draws the deviation is 1.0001, the correlation with the previous time or gauge is under 0.0002, and there
are 181,906 draws beyond 3 deviations and 447 beyond 4, where independent bytes give 181,275 and 454.

## Sampling in batches

Each site's turn used to gather its gauge, hash its noise and rebuild its actuator readings from arrays indexed by site
number, while the simulator visited the sites depth first. With the scans of each period that was about 7% of a 20 s
run. The shares below are of profiles on a loaded machine, scaled to that run.

| part | before | now | before, s | after, s |
| --- | --- | --- | ---: | ---: |
| gauges | one at a time, inside the simulator's own functions | two vector loops over a range of positions | not separable | 0.10 |
| actuator readings | rebuilt for each sample | rewritten on a command, a movement, a trip or an expired start | 0.31 | 0.02 |
| totalisers | all gathered after each step | written for the nodes that the hydraulics list as discharging | 0.08 | under 0.01 |
| floats, heartbeats, holding back, time over the limit, reasons | five scans of all actuators or nodes | one vector pass over the depths, one scan of positions, and heartbeats only when the earliest can time out | 0.17 | 0.06 |

Only what a sample reads is stored in the host's order. The rest keeps the city's, so evidence rows and results do not
depend on the host. Up to the new hash, the summary and every evidence file were byte-identical.

- Totalisers had first been looked up in each site's turn (2.1% of the profile), and then in one sweep after each step.
- Splitting the noise from the depths into two loops gained 17% of their time: one loop was a chain of 80 instructions.
- The float check first gathered each actuator's depth in site order. With the hydraulics on 16 threads those were
  dependent misses into other cores' caches, and took 12 us a period. The pass in memory order takes 2.6 us with the scan
  of positions.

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
