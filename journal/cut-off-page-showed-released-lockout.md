# A page whose historian was cut off showed a released lockout as in force (OR2)

**Found by** the check of a deployment under faults: for up to 192 s, after a release through another `watch`.

**Cause.** A historian polled the gateways only while it had an order to send. With a lockout in force and nothing to send, it noticed a partition only when its sites had been silent for minutes.

**Fix.** With peers it also polls while any PLC holds a lockout. After 15 s without an answer that shows it to be current, it marks those lockouts with `may_lack_release`, which pages already show as `unknown`.
The 10 s that decide orders would leave no margin for a lost poll in the simulator's 5 s steps.

**Cost.** One poll a second to each gateway while a lockout is in force. A backhaul outage of 15 s shows lockouts as `unknown`.

**What is left.** The 15 s. A release through a peer can be acknowledged in about that time, and no timeout can be zero.

**Test.** `OutdatedView.P1ALockoutIsUnverifiedWhileAHistorianWithPeersIsCutOff`. The tester's script, which reads the page 60 s after the release, exits 0. The rule `viewer.lockout_in_force` of `benchmarks/fault_check` allows 15 s in place of 3 minutes (WC7).

## Overrides (YO4)

A tester found that the fix skipped overrides: 60 s after the release, the page listed one as `acknowledged`. The polls and the mark now cover every order that a PLC holds, so the cost above applies to overrides too.
The mark for a gateway that is missing since a boot stays with lockouts.
`OutdatedView.AnOverrideIsUnverifiedWhileAHistorianWithPeersIsCutOff` failed without the fix, and the tester's script exits 0 with it.
