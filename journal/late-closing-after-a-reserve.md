# A gate closes late after a cloudburst reserve

**Status.** No longer open. [rain-permits](rain-permits.md) replaced the cloudburst reserve and its draws on overflow shares.

**Found by** `fault_search --devices` seed 192001532. Its city breaks P4 without any fault too, in 7 of 80 radio seeds. With the storage trial, none of 40 does.

**Cause.** When a reserve ends, the governor keeps the gate open for nearly all the time and volume that P4 tolerates. In this steep sewer, closing then raises the
level by 0.3 m within two minutes, so the gate needs several steps, and the excess passes its limit.

**Attempts.** Closing regardless of the surge left 6 of 80. Halving the governor's part of the tolerated volume left none, but that constant fits only this city, and its cost in wear and
spill elsewhere was not measured. It is not in force.

**End.** [Rain permits](rain-permits.md) replaced the reserve, and its test went with it.
