# The pilot's rehearsed storm

**Problem.** The guide ran in real time and ended in dry weather, so it reached no spill, page, return or saving.

| option | result |
| --- | --- |
| a second deployment for the rehearsal | It repeats every step, and the storm never meets the sites that went through shadow mode. Not built. |
| one deployment at 100 times real time, with the example's storm for 7 h | 280 s. That storm's spill differs by 4.7 to 6.2% between six seeds at each of eight times of day, so no replay can promise 5%. |
| the same with a shower, five at once at a load of 200 on 32 cores | All five stalled. Two had 15 and 18 hardware trips, and the five spilled 18 to 33% more than their replays. A watchdog of 60 s is 0.6 s there. |
| **50 times real time, a shower of an hour, and the test's directory in memory** | 235 s. Five at once at a load of 160 were within 0.12% of their replays, and control saved 17%. |

Speed and directory changed together, so the gain of each alone is not known. The test accepts a difference of over 5% only if the sites logged an interruption.
