# When a site sends

## Problem

News from the inlet must cross 9 hops in under 60 s, and the hops alone take 36 s. Each loses 15% to 30% of frames, in
bursts of 2 s. Frames are also the simulator's largest cost, so each one has to pay for itself.

## Options

Acknowledged retransmission was rejected on paper. At 3-5 s a hop the round trip is four bursts long, so a blind repeat
arrives sooner. For calm weather, asking again when news is overdue came to about 1.8 frames for each branch in 25 s,
against 1.5 for a blind repeat every 12 s.

Only 527 of Lindmere's 2,400 sites have an actuator upstream. A loss near the plant delays hundreds of actuators and one
at the edge delays one, while a repeat costs the same anywhere. Minimising the summed delay for a given number of frames
gives an interval proportional to `1 / sqrt(n)` for `n` actuator sites upstream.

The first 9 h of `cells` at 3-5 s a hop. Ages are in seconds, and the fallbacks are of 2,457,000 wet decisions.

| schedule | frames | median | p99 | worst | fallbacks |
| --- | ---: | ---: | ---: | ---: | ---: |
| shipped: `7.2 s / sqrt(n)`, forwarding on receipt | 7.27 M | 40 | 65 | 130 | 47 |
| the same without forwarding | 6.33 M | 45 | 70 | 150 | 240 |
| 3.2 s at every site, for the same frames | 7.29 M | 45 | 70 | 150 | 4 |
| 5 s at every site | 5.28 M | 45 | 85 | 180 | 82 |

With an earlier calm interval of four times the urgent one:

| schedule | frames | median | p99 | worst |
| --- | ---: | ---: | ---: | ---: |
| `3.6 s / sqrt(n)` | 11.85 M | 35 | 60 | 145 |
| `7.2 s / sqrt(n)` | 7.28 M | 40 | 65 | 150 |
| `11.2 s / sqrt(n)` | 5.59 M | 40 | 75 | 185 |
| `13.2 s / n^0.75` | 7.12 M | 40 | 65 | 155 |

The curve is flat: 60% more frames buy 5 s. Spill stayed within about 1% in each table, which confirms that delay is
nearly free under a smooth law. Fallbacks are rare in every row because a site needs only its own owner's news, 1 to 4
hops away. The prototype's 7% counted the inlet's news; giving each pressure its own age is what removes them.

## Calm weather

We hoped for 15 calm hours in a day. Lindmere is urgent for about 19, because the overflows stay under pressure through
the drain-down. So the calm interval matters little for speed, and it sets the worst age, at the start of light rain.
Over 24 h of `cells`, four times the urgent interval gave 17.6 million frames and a worst age of 145 s; twice gave 17.9 and
130; 1.4 times gave 18.4 and 120. Twice is shipped. A day therefore has about twice the frames that we had budgeted.

## No hop delay

The same rule gives `1.2 s / sqrt(n)`, a p99 of 20 s and about 65 million frames a day. `2.2 s` needs only 43 million and keeps
20 s on Lindmere, but gave 25 s on the regression test's generated city, so it was reverted. Overheard acknowledgements
would suit this case, and are the next thing to try if its speed matters.

## Rain onset

`examples/rain-onset` has the comparison, and docs/mesh.md the figures. Sending once for each sample triples the p99 age
even with no collision, because every hop then waits for the next sample. Under CSMA those frames also start together and
collide, and the p99 passes 60 s. A wrong guess: CSMA with urgency-driven sending is as fresh as scheduled slots. Forwarding
spreads the frames in time, and the channel is under 5% busy.

## Speed

The first profile was bound by cache misses, not arithmetic. Three changes followed: an idle sensor site reads one cache
line of its mesh; the figures are stored as received, in 32 bytes instead of 64; and a frame meant for other sites costs a
listener only its airtime counter. They were not timed one by one on a quiet machine, so no gain is claimed for each.
