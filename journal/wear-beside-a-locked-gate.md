# A reboot forgot the wear of a site's second gate

**Found by** the independent test of the record. With the first gate locked out and a reboot every 450 s, the second reversed 17 times in an hour.

**Cause.** [The replay](wear-across-a-reboot.md) read only the first gate's commands. It also took their times as they stood, although a step of the clock causes a boot.

**Fix.** It replays each gate, and takes each limit from the one that has used most of it. The PLC's age of the last command, beside that command's record, gives the step.

**Tests.** `GateWearReplayTest.TakesEachLimit*` and `OutlastsAStepOfTheClock`.

**Cost.** One pass over the log for each gate. A second boot within the hour, after a new command, misdates the commands before the step again.
