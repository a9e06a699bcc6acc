# A commit across a pause shows a released lockout as in force (BF4, open)

**Found by** the tester of [BF2's fix](watch-served-a-read-from-before-a-pause.md), by reading the code. It is no regression.

**How it showed.** On the pilot with two historians on PostgreSQL, one was paused inside a commit, and a lockout was released through the other. Just after the resume, 100 s later, the first one's page was `running` and showed the lockout as in force.
A table lock held the historian in the commit until the pause, and another delayed its next commit by a second. That showed the bug in 4 of 4 runs, and in 0 of 3 without the first lock.

**Cause**, from the code. The interrupted commit ends after the resume, with the heartbeat and the view from before the pause. `HeartbeatMonitor::add_reading` takes any change of the heartbeat between two recent readings
for a current one, because the machines' clocks may differ. The page is wrong until `watch` has read the next commit.

**No fix was tried.** After a stall, the monitor could require two changes of a heartbeat that its own clock calls old.
