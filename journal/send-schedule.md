# When a site sends

**Status.** Partly replaced. The mesh now sends no control frames in dry weather; see [rest-in-dry-weather](rest-in-dry-weather.md).

## Problem

News from the inlet must cross 9 hops in under 60 s, and the hops alone take 36 s. Each loses 15% to 30% of frames, in
bursts of 2 s. Frames are also the simulator's largest cost, so each one has to pay for itself.

## The first schedule: a fixed interval

Acknowledged retransmission was rejected on paper. At 3-5 s a hop the round trip is four bursts long, so a blind repeat
arrives sooner. For calm weather, asking again when news is overdue came to about 1.8 frames for each branch in 25 s,
against 1.5 for a blind repeat every 12 s.

Only 527 of Lindmere's 2,400 sites have an actuator upstream. A loss near the plant delays hundreds of actuators and one
at the edge delays one, while a repeat costs the same anywhere. Minimising the summed delay for a given number of frames
gives an interval proportional to `1 / sqrt(n)` for `n` actuator sites upstream.

The first 9 h of `cells` at 3-5 s a hop. Ages are in seconds, and the fallbacks are of 2,457,000 wet decisions.

| schedule | frames | median | p99 | worst | fallbacks |
| --- | ---: | ---: | ---: | ---: | ---: |
| chosen: `7.2 s / sqrt(n)`, forwarding on receipt | 7.27 M | 40 | 65 | 130 | 47 |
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

### Calm weather

We hoped for 15 calm hours in a day. Lindmere is urgent for about 19, because the overflows stay under pressure through
the drain-down. So the calm interval matters little for speed, and it sets the worst age, at the start of light rain.
Over 24 h of `cells`, four times the urgent interval gave 17.6 million frames and a worst age of 145 s; twice gave 17.9 and
130; 1.4 times gave 18.4 and 120. Twice was chosen. A day therefore had about twice the frames that we had budgeted.

### No hop delay

The same rule gives `1.2 s / sqrt(n)`, a p99 of 20 s and about 65 million frames a day. `2.2 s` needs only 43 million and keeps
20 s on Lindmere, but gave 25 s on the regression test's generated city, so it was reverted. Overheard acknowledgements
would suit this case, and are the next thing to try if its speed matters.

## Rain onset

`examples/rain-onset` has the comparison, and docs/mesh.md the figures. Sending once for each sample triples the p99 age
even with no collision, because every hop then waits for the next sample. Under CSMA those frames also start together and
collide, and the p99 passes 60 s. A wrong guess: CSMA with urgency-driven sending is as fresh as scheduled slots. Forwarding
spreads the frames in time, and the channel is under 5% busy.

## The second schedule: waves with backoff, and three urgencies

The mesh and the frames that it causes took about 45% of the closed loop, so the aim was 6 million control frames a day at
the same news age. The result is 11.2 million, from 16.1. This section says why it is not less.

### Where the frames went

Control frames in 24 h of `cells`, in thousands. The 1,504 sites with no actuator at or above them sent none.

| sender | sites | news | report | both |
| --- | ---: | ---: | ---: | ---: |
| inlet | 1 | 169 | 0 | 0 |
| relays | 115 | 1,563 | 13 | 1,445 |
| actuator sites with branches | 411 | 7,274 | 65 | 3,811 |
| actuator sites without | 369 | 0 | 1,790 | 0 |

An urgent hour had 776,000 and a calm one 408,000. The 91 senders within 5 hops of the inlet sent a third of all frames,
most of them repeats of a wave that their children already had. Only sites 8 and 9 hops deep had ages over 65 s in any
number, and the worst ages all fell in the first hour, when it rains and no sensor can tell.

### The shape of the schedule

A throwaway model of the news alone (the real trees of Lindmere and of a generated city, the same loss process, 20 ms for
a simulated hour) reproduced the simulator's frames within 2%, and allowed a cross-entropy search over schedules. Lindmere's
tree, 3-5 s a hop:

| schedule | news frames an hour | mean age, s | over 65 s |
| --- | ---: | ---: | ---: |
| fixed `7.2 s / sqrt(n)`, forwarding no sooner than half of that after the last frame | 676,000 | 38.4 | 0.27% |
| forwarding at once, first repeat at `7.2 s / sqrt(n)`, then doubling | 475,000 | 38.2 | 0.48% |
| the same from `9 s / sqrt(n) + 0.3 s` | 409,000 | 39.2 | 0.93% |
| the same from `12 s / sqrt(n) + 0.3 s` | 356,000 | 40.1 | 1.58% |
| searched, with more frames for deep branches | 516,000 | 38.1 | 0.37% |
| searched, with a wave every 10 s, since sites decide no more often | 592,000 | 38.5 | 0.49% |
| searched index policy: send when weight x expected staleness of the children passes a threshold | 485,000 | 38.5 | 0.37% |
| calm: fixed `14.4 s / sqrt(n)` | 347,000 | 45.7 | 5.6% |
| calm: doubling from `21.6 s / sqrt(n) + 0.3 s` | 269,000 | 43.4 | 4.3% |

The gain has two sources. A repeat no longer delays the next wave, and the late repeats, which seldom matter, are gone.
Three guesses were wrong. Fewer waves cost more frames for the same age, because each wave must then be repeated until it is
nearly certain. Weighting by depth gains little, because most actuators are deep. And the index policy, which tracks all that a
sender can know, is hardly better than doubling, which suggests that little is left without acknowledgements.

### Drain-down

The overflows stay under pressure for 10 hours after the rain, and that no longer counts as a storm. Storm inflow at the
uppermost sites does, but one site's word is not enough: while Lindmere drained, some site mistook its own emptying or
backwater for rain in every half hour, and the storm lasted until hour 19. Requiring the reach to be filling removed nearly all
of those alarms on Lindmere, but not on the generated city. Real rain is seen by a hundred sites and more, and a false alarm by
one or two, so reports now count the sites and the inlet needs a quorum. The hold is 3 h because the sensors lose the storm
about when the rain stops, and wet weather, for which the news age is stated, lasts 3 h longer. With 2.5 h, the generated
city's last wet hour had a p99 of 80 s instead of 70.

### Each step

24 h of `cells`. Spill differs by about 0.5% between near-identical variants.

| step | control frames | lease rows | over 65 s | worst, s | spill, m3 |
| --- | ---: | ---: | ---: | ---: | ---: |
| the first schedule | 16.13 M | 1.83 M | 0.41% | 125 | 88,643 |
| backoff, silence in calm, headroom only for borrowers, reports at most every 10 s | 12.68 M | 1.22 M | 0.63% | 130 | 89,459 |
| a quorum for storms | 10.82 M | 1.36 M | 0.62% | 125 | 90,308 |
| frequent reports from large branches again, shorter first repeats, 3 h hold | 11.55 M | 1.29 M | 0.47% | 115 | 88,977 |
| twice the quorum, fewer reports outside storms | 11.02 M | 1.37 M | 0.49% | 140 | 89,200 |
| shipped: calm news a little faster | 11.25 M | 1.33 M | 0.43% | 125 | 89,355 |

- **Reports from large branches cannot be thinned.** At most every 10 s, a generated city spilled 58,300 m3 against 56,300
  (two seeds, 10 h); without that limit, 56,100. Twice as many again cost 1.8 million frames and gained nothing measurable.
- Reports every 28 s with a grant deadband of an eighth saved 0.55 million frames and spilled 0.7 to 0.8% more on both cities.
  Not taken.
- Idle sites demand 0.8 to 1 of their share, so headroom of 1.5 times the demand made loans to sites that needed none.
  Giving it only to borrowers removes a fifth of the lease rows by itself, for the same spill.
- Silence in calm weather gains less than we hoped: the sites without branches still send as many reports in a calm hour as
  they did at a fixed 45 s, probably because draining the dry-weather flow makes many demand more than their share.
- With no hop delay, doubling past 1 s raised the regression test's p99 to 25 s, so there it stops at 1 s. A day has 46
  million frames instead of 64. In the model, the index policy halves that case's news frames for nearly the same age, and is
  the next thing to try there.

| storms | frames, before and after | p99, s | worst, s | spill, m3 |
| --- | --- | --- | --- | --- |
| Lindmere's six | 15.1-16.6 M, 10.9-11.4 M | 60-65, 60-65 | 125-130, 125-150 | 544,617, 544,588 |
| six on 600 generated sites | 3.9-4.3 M, 3.0-3.2 M | 70-75, 70 | 125-170, 120-135 | 113,235, 112,956 |
| one on 2,400 generated sites | 16.4 M, 11.4 M | 75, 75 | 155, 130 | 55,174, 55,302 |

The later spill figures include small changes of the control law made at the same time. Wet fallbacks on `cells` rose from 50
to 78 of 2,457,000. The smaller city's lightest storm is the worst case: a mean of 1,020 m3 against 870 over seven seeds. We did
not find out which change causes that.

### Why not 6 million

The calm rate is the floor: about 370,000 frames an hour, or 9 million a day. In `frontal` and on the generated city, light
rain falls for over an hour before any sensor can see it. Those decisions are a tenth of the wet ones, so they set the worst age
and much of the p99, and a city that slept in dry weather would report ages of minutes. `sending = "economy"` keeps the
calm rate in storms too: 10.1 million frames against 12.1, uploads included, for the same spill and a p99 of 75 s instead of
65. News age ranks above speed, so it is not the default.

## The cost of a frame

Cachegrind, the first 1.5 h of `cells`, without link-time or profile-guided optimisation. Millions of instructions; the frames
fell from 1.07 to 0.87 million in this period, which by itself lowers most rows by a fifth.

| part | before | after | change |
| --- | ---: | ---: | --- |
| receiving | 529 | 283 | fields are read in place, with no zero-filled frame; a table gives the sizes |
| building | 552 | 332 | fields are written in place; one drift margin for all four ages |
| allocation | 170 | 27 | targets are kept until an input changes; one pass if the offer covers every claim |
| granting | 238 | 143 | nothing is done while every flow is at its share |
| lease trace | 205 | 67 | schedules stay on the controller's clock, so a renewal is a comparison and a copy |
| cycles and views | 269 | 250 | relays are driven by frames alone; most of that gain is in the controller and its host |

Mispredicted branches fell from 21 to 11 million. Over a whole day, with old and new running side by side, the mesh's
functions took 5.1 s and 2.6 s. The aim was a third. What is left is flat: no line has 3% of it.

A site's mesh had 32 branches inline, about 2.4 kB. It now has 24 bytes inline, and a node with its real branches in the arena,
which is cold at a site without leases. Instants stay at 64 bits: 32 would save about 80 bytes at a third of the sites, and every
stored time would then need care when the clock wraps after 49 days. Sensors' sums were removed, since only a site with
actuators ever had one.

## No setting saturates the channel

The brief expects rain onset to saturate the airtime. Each hop aggregates, so no setting that we have does. On Lindmere, with no hop delay:

| variant | naive (`csma`, `periodic`): peak airtime, p99 age | defaults |
| --- | --: | --: |
| 20 kbit/s | 58%, 105 s | 55%, 25 s |
| one gateway, at the inlet | 17%, 110 s | 25%, 20 s |

The example therefore shows collisions and news beyond 60 s. Saturation would need a mode that forwards each site's report by itself, which was not built.

`sending = "eager"` saturates it with no code in the controller: commissioning sets the storm's intervals to 20 ms. On 240 sites under CSMA, 40% of the frames collide and the logs end 845 s late, for 185. The news is no fresher.
