# Leases that cannot double-book

## Problem

Flow must move between branches within minutes, over a radio that loses and reorders frames, between sites that pause and
reboot. Lindmere makes this harder than one owner with relays: 780 actuator sites lie up to 9 hops from the inlet and up
to 7 owners deep. The audit allows no tolerance on the sums.

## One shape for everything

A holding, an offer and a grantor's count are each a flow until a time, and the share afterwards. There are two
operations: cover a grant, which lowers the function nowhere, and lower to a ceiling, which raises it nowhere. The proof
is then one invariant, that the counts never sum above the offer in force, and a branch takes constant space.

| option | verdict |
| --- | --- |
| A list of outstanding grants for each branch | Exact, but renewals every 0.5 to 7 s for 190 s need up to 380 entries. |
| One maximum, reset when the latest grant is acknowledged | Renewals outrun the 8 s round trip, so under a run of cuts no flow is ever freed. Rejected on paper. |
| Two maxima: since the oldest accepted number, and since one later cut | Chosen. Constant space, and every round trip frees something. |

## What is traced

A holding defined as the grant in force breaks "a relay's offer is within its holding" at every cut, because the relay's
branches are still closing. Defined as "whatever the site has committed", it makes that check a tautology. So a holding is
the larger of the allowance and the smaller of the previous holding and present use: use can delay a fall, and can never
cause a rise. Offers follow the same rule.

## Departures from the five rules

- **A loan may be renewed within the offer still in force.** Read strictly, rule 3 drops every borrower to its share
  whenever the owner's offer dips below the counts, and raises it again a round trip later, with a gate movement each way.
- **A rebooted relay waits 360 s, not 60 s plus a stroke.** It may have promised its parent less than its share, and then
  even a grant of a branch's own share can break that promise. Rebuilding the promise from acknowledgements would need an
  "unknown" state in every count and in the tracer. The cost is 170 s more on shares for the relay's direct branches.
- **A first boot starts on its share.** The boot counter is hardware, so epoch 1 proves that nothing was lent. Otherwise
  every run would begin with all gates shut for three minutes.
- **A relay's promise waits for branches that are about to promise.** If its deadline advanced with each of its own
  grants, it would always lie beyond its branches' acknowledged deadlines, and they would count at their shares for ever.

## Evidence

| check | result |
| --- | --- |
| 8,000 random trees of real `Mesh` objects: up to 50% loss, repeats, delays to 90 s, pauses, reboots, 1,000 ppm drift | no violation |
| the first 400 with `reset_age_at_relay` | 393 fail |
| with `raise_before_cut_acknowledged` | 392 fail |
| with `free_flow_at_lease_end` | 385 fail |
| with `reboot_into_share` | 273 fail |
| spin, six configurations | 11.6 million states, no violation; nine mutants caught |

That confirms the prototype's finding that each simpler reading double-books, and extends the rules to drift and to
cascaded owners. With the true promise of six ticks, the searches took 24 to 58 s each and two did not finish in a minute;
four ticks gives 5 to 16 s. A relay with two gates and a reboot still did not finish in 40 s, so the reboot is searched on
a relay with one gate.

## What leases cost

We expected leases to be the main cost in spill. To bound it, sites were made to ignore their holding, which breaks P4.
River spill plus flooding in m3 over the first 9 h of Lindmere's six storms, one seed, with the control law of the time:

| variant | spill |
| --- | ---: |
| reports every 20 s, or 5 to 10 s through relays | 553,170 |
| half those intervals everywhere (12% more frames) | 548,308 |
| large branches report with every or every second news frame (no more frames) | 546,458 to 547,936 |
| that, with scarce flow split by demand instead of by share | 548,510 |
| that, with loans up to 2.5 times demand instead of 1.5 | 546,712 |
| that, with no leases at all | 551,634 |
| chosen: every third news frame | 549,092 |

The guess was wrong. Once the regulators' reports are fresh, leases cost nothing measurable: near-identical variants
differ by about 0.3%, and no leases at all is no better.

Seconds from a rise in demand to the larger holding, as median (worst) of 101 runs of two branches in the test network
of `tests/mesh`, at 3-5 s a hop and 22.5% loss:

| relays on each branch | from spare capacity | from a sibling whose gate needs 36 s to close |
| ---: | ---: | ---: |
| 0 | 14 (92) | 69 (144) |
| 1 | 31 (88) | 98 (152) |
| 3 | 56 (87) | 151 (193) |

Repeating early reports would cut the worst cases, but it costs frames and has no spill left to gain.
