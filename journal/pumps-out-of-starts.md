# A station used up its starts, and its float then made more

**Found by** the independent test of studies: 10 starts an hour and 8 hardware trips with no fault, where `passive` has 2 starts.

**Cause.** A large pump draws a manhole down while its pipes stay full. The site no longer counts as full, so the governor stops the pump for P4, and the level
is back within seconds. After the last start the float took over. The controller then took the pumps back, and stopped them again.

**Fix.** If a full well has forced the station's last start, and the governor would stop a run that cannot be restarted in time, the site hands over for 30 minutes.
The float would have done so minutes later, after an overflow and with one more start.

**Test.** The case `pumps-out-of-starts`. In nine runs with three pump curves, 7 to 10 starts an hour became 6, and 4 to 8 trips none.

**Cost.** River spill in those runs rose from about 330 m3 to between 390 and 490 m3. `passive` spills about 590 m3.

**Not changed.** A pump three times as large as the plant below starts 61 times in 5 dry days, against 3. Its own cycle would break P4, so each run ends with its grant.
