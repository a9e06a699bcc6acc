# Bugs of a site that stay open

| bug | why it stays | expected failure |
| --- | --- | --- |
| CT22: a constant 0 in an empty pipe is suspect | A gauge that has failed to 0 gives the same readings, and trusting it would let a gate hold back blind. No fix is possible from the readings. | `AConstantZeroIsSuspectInAnEmptyWell` |
| CL7: the branches after a site's 30th are cut off | A site has 32 neighbours, as bits of masks and as entries in a firmware whose RAM is full. Their shares stay safe. [An attempt failed](#an-attempt-at-cl7). | `wide_junction_drops_branches` |
| MP8: no boot without the PLC | The PLC's count and last keys give the epoch and show lost records. A boot without them needs a second kind of boot, which is a feature. A serial server that answers no delimiter [cannot be read safely](late-rtu-response.md). | `KnownBugASiteBootsWhileItsPlcIsSilent` |
| Demand from far upstream is over 60 s old | At 5 s a hop, nothing crosses 13 hops in 60 s. Dropping it would leave deep branches without loans. Demand only divides an offer, and P4 does not rest on it. | `DemandFromTwentyRelaysAwayIsUnderAMinuteOld` |
| A relay with a suspect gauge passes loans on | They still fit its pipe, but it cannot see backwater. Offering only the shares would throttle a whole branch for one drifted gauge; that needs a study of the harm on both sides, which was not made. | `KnownBugARelayWithASuspectGaugeOffersOnlyTheShares` |

Of the [leads from the core's tester](leads-from-outside-tests.md#the-core), these were only read:

- A relay that rejects spikes no longer keeps its pressure under its parent's age, since it [forwards the older sample](age-of-own-sample.md).
  A site with actuators still takes no decision on up to 10 spikes in a row, so its fallback can be 50 s late. P1 forbids a command on such a reading, and the watchdog runs meanwhile.
- A counter that rests at 65,535 is the documented mark of a failed gauge. It raises an alarm, and the next tip ends it.
- The clock of a rehearsal's PLCs still stands for the 5 to 10 s before the storm. Sites log that and recover.

## An attempt at CL7

Each branch after the 30th was given one of the first 30 as its parent. That needs no RAM, and changes no other city. The reproducer has 45 tanks at one junction, and ran once for each row.

| change | tanks that rest after 3.5 h of rain | river spill, m3 (4,745 without control) |
| --- | --- | --- |
| none | 15 | 72 |
| a sibling as parent | commissioning crashes | |
| that, and `find_junctions` stops at the route's end | 15 | 0 |

`find_junctions` follows a branch's route until it meets the parent, and a sibling is not on it. With that guarded, P1 to P4 held, but the same 15 tanks rested, and the two of them that were read were empty.
Neither that nor the lower spill was traced. The change was not kept: it wakes no branch, and it counts a branch's flow at a tank that the water never enters.
A table entry for every branch needs masks of over 32 bits and more RAM, and was not built.
