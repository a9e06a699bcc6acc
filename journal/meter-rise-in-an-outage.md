# Wrong values across an outage were booked

**Status.** Replaced. [meter-interval-classes](meter-interval-classes.md) replaced these rules of the ledger, and settled what they left open.

**Found by** `fault_search --devices`. Each seed is now a test.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 192000066, 192000293, 192001994 | 55,931 m3 that never spilled | A meter showed 0 and returned to a saved count. The end of an earlier high value had been added to the fall, so the return seemed too small. | The rule for a saved count applies to each old reading. |
| 184000137 | 376 m3 | One wrong value replaced another behind missing samples. | An unobserved rise straight after an implausible one is unknown. Doing so for any later first rise lost true water in seeds 1, 34 and 64000096, and doing so after a return in seed 92000376. |
| 192001337 | 5 m3 missing | A meter returned from 0, and was reset within 30 s. That passed for a blip. | Any blip on a count of 0 is marked. |
| 184000121 | 4,800 m3 missing | An error of the checker. One range passed in an outage, and the step was marked. | A healthy meter's marked step may lack whole ranges that spilled within it, and nothing else. |
| 184000204 | 188,472 m3, unmarked | A dry street logged only at boots, so `max_flow_m3s` explained any rise after a long uptime. | Street meters log in rotation, 96 records a day for each site. |

Seed 72001066 was a failure of P4, and has no meter fault.

**Test.** `Metering.AnEarlierHighValue*`, `AnUnobservedStepFromOne*` and `AStreetsRiseAcrossABoot*`.

**Left at that time,** and since settled by the [suspect class](meter-interval-classes.md). Seed 184000204 still books its volume: its scenario allows 40 m3/s, and the meter has no record for 79 minutes. No level covers that time.
To book nothing after a long outage would lose every true spill in one. Marking a street's rise after 30 minutes without a record was undone: the rotation passed for an outage.
In seed 192000431 a meter shows 0 under a head of less than 5 cm, and is reset before
it returns. That gives the readings of a reset and a later spill, and 5 m3 are missed (`ADeadMeterIsNotFoundUnderASmallHead`). Seed 192001737 has a false alarm, and the right volume (`ASpillsFirstStepOntoZero*`).

**The search afterwards.** None of 2,400 seeds from 92000000 has a false or unmarked volume. Two fail for a mark that lies over 120 s from its fault.
In 92001756 the rule for seed 184000137 makes 4.8 m3 of true water unknown (`ASpillStraightAfterAJump*`). In 92001763 a disk loss takes a record, and a suspect street meter's next reading is marked, as intended.
