# Meters that lie

**Status.** Partly replaced. The site's tracker remains, but [meter-interval-classes](meter-interval-classes.md) replaced the ledger's rules.

## Problem

`MeterTracker` ran only in a deployment. It kept the highest reading and a carry on the site's disk, and took a fall below half for a
reset. With a scripted PLC, one sample of 0xFFFFFFFF booked 4,294,977 m3 for 10, a high blip hid the next spill, a signed wrap
booked 5 m3 of 500, and a reset followed by a new disk turned 5.3 m3 into 0.3. Durations were wrong too: 1,800 s read as 180 s from a
meter of whole m3, as 600 s from one that refreshes every 15 s, and as 0 s after a clock had been ahead.

## Who judges a step

| option | outcome |
| --- | --- |
| the site, with its state on its disk, and the fault search tearing that disk too | rejected on paper. A lost or rolled-back disk still needs a judge at the historian, so there would be two with durable state |
| the historian alone, from every odd reading | it would have to book a blip and take it back, and a client may read in between |
| **the site filters within a boot and logs the meter's own readings; the historian's ledger turns them into volumes** | no meter state on any site's disk. All 18 meter cases of the scripted PLC that end in a number book the true volume |

The ledger has one rule beyond "a rise is water": a rise that gives back the last fall is the old count returning. It covers a PLC
that shows 0 while it starts, and an offset changed as the earlier manual advised. Where that and real water both fit, the smaller
volume wins, and the total is already marked as a lower bound.

## Confirmation

A plausible blip (65 m3 for 6 s) and a real spill followed by a restored count (100 m3 for 60 s) differ only in how long they
last, so some time must separate them. I took 30 s. Pending samples form a monotonic stack: a lower sample pops those above it.

That costs about 200 bytes a meter. A site may have 1,024 totalisers, nearly all of them manholes of a simulation, so 16 get a
tracker and the rest keep their 4 bytes. The storage grew from 26 to 29 KiB. A pool of trackers for whichever totalisers move would
lift the limit, at the price of 8 bytes for every idle one; I did not build it.

Two wrong guesses:

- I dated records back to their samples. The independent checker's `P2.time_order` then failed, 4 times in a simulated run and 33
  in a cluster's. The checker stayed as it was. A record now bears the time at which it is logged, and the age of its reading in
  `value`. Ideal meters need no confirmation, so an ordinary simulation pays nothing.
- I thought that 30 s would not show behind a batch every 60 s. Four scripted cases that stop 70 s after their spill booked 0 m3,
  where the released version booked 10. The first reading of a spill now leaves at once.

## Wraps

A reset and a wrap both fall. A fall is a wrap if the step is at most an eighth of the range. I first refused every landing on
exactly 0 beyond one count; a ramp of 2,500 counts a sample into a rollover of 100,000 always lands there, and booked 730 m3 of 870.
Such a landing may now take as much as the meter rose in the last 30 s.

## Durations

Joining close spills in the report would also join those of an exact meter. The logger knows the meter, so it holds a spill open for
one refresh, or one count at 2 L/s, and dates the stop back. That also ends two records for every count. Learning the resolution
from the greatest common divisor of the steps was rejected on paper: a steady flow has equal steps.

The report used to clamp each time to the one before. It now moves the boots that overlap. The first rule moved the fewest readings,
and blamed the first boot for a clock that was behind in the second; it now moves the fewest boots, and a real gap beats none.

## The search

`--devices` checks each node against the plant's time series. It found that the audit's bound "never more than the plant's" is
false for a coarse meter: after a jump by part of a count, 736.200 m3 were logged for 736.190. The bound now allows one count for each
unknown step. My first checker excused any unknown step at a site that had some fault, so the planted `ignore_wrap` passed 12 seeds and
`hide_spill_after_fall` took 337 s to catch. Each unknown interval must now overlap a fault that can cause it. The search's P4 failures are not the devices': of the three in the first 30 mixed seeds, two also occur with no fault and ideal
devices, and the third with pauses in place of the PLC outages.

Of 200 further mixed seeds, two booked water that never spilled. In 4007 the ledger trusted every rise within a boot, and 6.6 million m3
arrived without the record of their jump. Every record now carries the meter's flow bound. In 1034 a wrong value landed 62,062 m3 above
the count that a reset had taken off, and passed for its return.

The rule for a return allowed any excess that the flow bound gave since the last record: 156,000 m3 after an hour without one. A tighter
bound only makes that rarer, since a reset and a wrong value give the same readings as a zero and a return. An implausible step is now a
return only if it is exact, which books nothing. The price is the water that spills while a PLC shows 0 for over 30 s: it used to be booked
and is now unknown. Marking the two steps alone would have shown the time between them as dry and covered, so the report marks all of it
if the reading did not move. The search's checker allows missing water in that interval too.

Of seeds 5001 to 5300, none then booked water that never spilled. Two fail the device checks, as they did before, where the readings are
ambiguous. In 5006 a meter that refreshes every 60 s wraps onto exactly 0 by four counts, which is marked unknown. In 5170 a reset takes
off the first 3 m3 of a spill, apparently before their confirmation, so they are missed with only the alarm.

## Lower bounds

Of seeds 20001 to 22400, 20 failed the meter checks, as did 5006 and 5170. Their causes:

| cause | seeds traced | what changed |
| --- | --- | --- |
| a reset that a spill made up for while the controller was down or paused, so that the next reading was higher | 22176, 21145, 22202, 20028, 21112 | the step is a lower bound |
| real water that reached the count before a reset was taken for that count's return, without a mark | 20342, 20747, 21053 | a return is a lower bound |
| a rise that a reset took off before its confirmation | 5170 | a lower bound |
| a meter with a 60 s refresh wrapped onto exactly 0 | 20182, 22117, 5006; the other six "without a cause" have such meters too | in a spill, twice the last step is allowed. At a spill's start it equals a reset, and the checker now accepts it |

I did not read the records of 20948, 20720, 21959 and 22225 to the end; they pass with these changes.

The common fault was that a step had only two outcomes, exact or unknown. Wherever two explanations fitted, the code picked one and called it
exact. A third outcome, a lower bound, gives one rule: book the least, and mark it if another explanation has more.

A hidden reset gives the readings of a healthy meter, so the question was when to assume one.

| option | verdict |
| --- | --- |
| whenever water could have counted the whole reading in the gap | provable, but a new meter at 0 is "unknown" after every upgrade, and P3's exact volume across a reboot is gone |
| the same, only for a meter that has failed before | built first, with the count's magnitude in every record. It misses restored counts, and a PLC that restores a saved count does so at every power loss |
| **any rise across an outage, for a meter that has failed before** | chosen: one flag in the ledger, and one bit in a record |
| a setting for meters that never reset | a default would still have to be chosen |

A property test of the logger, the ledger and the table, without hydraulics, runs 11,000 seeds a second. It found what 2,400 cities had not:

- An implausible rise became plausible while it waited, since the allowance grows with the time since the confirmed reading. It was booked.
- A restored count that a strong spill made up for within 30 s passed for a low blip, and lost up to 358 m3 with only an alarm.
- A coarse meter that recovers count by count always passes through its old count, so "the same reading again" was no coincidence there.
- An outage within the first 30 s of a boot was not noticed, since nothing had been confirmed yet.

Seed 40218 of the next search had a low blip on the very first samples of a boot. They lasted, so they were logged. A boot's first 30 s now
count only if they are constant. One property seed in a million then showed a moving count that equalled the last boot's by chance; it is now marked.

Reading the old ledger showed one more. It summed a run of falls, so after a restored count, a zero and its return it booked the whole count as water.
It now keeps the last fall and the two lowest readings that implausible steps left.

The search's checker changed with this. A brief blip or an outage may now mark a step, but only one that is booked in full, and such a mark
excuses no missing water. Booked lower bounds are taken off what the other marks excuse.
