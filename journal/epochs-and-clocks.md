# A clock that was set back repeated an epoch

**Status.** [final-states-from-the-site](final-states-from-the-site.md) fixed the repeat of an epoch that only the store had.

## The problem

A site with a new disk, no count in its PLC and no answer from the historian took its epoch from its clock. Two such boots with one clock reading got the same epoch, and the second one's
records went to `conflicts`. An expected failure showed that. Reading the code found two more uses of a clock as an identity: the historian did not store the epoch that it had given
from its own clock, and it told two boots apart by their boot times.

## Options

None but the chosen one was built.

| option | lost counts | an old count, with no historian in reach | needs a person |
| --- | --- | --- | --- |
| Installation number in `controller.toml`, raised by `apply --replace` | safe | repeats | at every new disk of a site without a control block |
| Installation number in the high bits, granted by the historian | safe | repeats | no |
| The same, with a clock in the low bits | safe | repeats within the clock's unit: 32 bits hold 63 installations and 34 years only at 16 s | no |
| A random jump | rarely repeats, but is too low half of the time | the same | no |
| Always wait for the historian | safe | safe, but no relay reboots while the historian is down | no |
| **A count or the historian gives the epoch, and the clock only raises it** | safe for every boot that was granted or announced | safe under a true clock, as before | only without a path to the historian |

The first guess was that an installation number would delete the clock and its code. But the clock is the only witness against an old disk at a site without a PLC's count, which
`NoLostTornFlippedOrOldCountRepeatsAnEpoch` and `fault_search --epochs` exercise. As a lower bound it can do no harm.

## The change

- A site without any count waits for the historian. Meanwhile it neither logs nor relays, and its PLC runs its own logic.
- The historian stores each grant before it answers. That replaced the `Replicator`'s list of first boots, and now outlasts a restart.
- A boot has a random id. A repeated request gets the same grant, or lost answers would raise the epoch past the one that the site took.
- If the historian's clock is behind the last known epoch, a grant skips 65,536 boots. Doing so always would put epochs 18 h ahead of a true clock, which would then protect no old disk.

## What remains

An epoch that no count holds and that the historian never learned of can be given again, if a clock is wrong too. The information does not exist.

## Tests

`P2ASiteWithoutACountWaitsForTheHistorianWhateverItsClock`, `P2TheClockOnlyRaisesAnUnconfirmedCount`, `P2EachBootHasOneIdThatIsNotFromTheClock`,
`P2NoClockOfTheHistorianRepeatsAnEpochOfWhichNothingHasArrived` and `test_p2_a_site_without_a_count_boots_only_once_the_historian_answers`.
