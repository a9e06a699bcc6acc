# Tests that fail by chance

## Problem

One CI run failed in `test_crash_at_each_step_between_deciding_and_acting` alone. A run has about 350 tests in real time,
so a rate of 0.2% a test would fail every second run.

## Method

Repeating a test finds little: that one passed 3 times of 3. A script therefore ran each test while it froze a random 30% of the test's processes
with SIGSTOP. On a machine with a load of 112, the worst of 1,269 wake-ups was 21 ms late and the worst fsync took 21 ms, so the pauses were far
above the real ones.

| pauses, s | mean gap, s | runs | failures |
| --- | --- | ---: | --- |
| up to 1 | 3 | 348 | `--test-plc`, and a known bug of the meters |
| up to 3 | 2 | 346 | three margins, and one chaos run that ended before its second fault |
| up to 0.3, after the changes, on the changed tests | 0.3 | 105 | none |
| up to 0.15, after the changes | 0.15 | 482 | the script's own SIGCONT woke a site that a test had stopped; one pytest process was killed, by an unknown cause |

## Causes

| test | cause | change |
| --- | --- | --- |
| the crash steps | Steps 2 and 3 need a command. In the last fault the law sent one at 1 to 3 sites, and in that run at none. The guess that rain permits were the cause was wrong: the test disables them. | An override causes a command at a named site, which must boot again. Before, any site's boot sufficed. A fault lasts 4.7 real seconds in place of 1.3, and 3.3 s follow it. |
| `test_plc_acceptance.py` | The PLC's clock ran in real time until the first write, and the first command took its deadline from the poll before that. At 100 times real time, a pause of 0.1 s expired it. | The clock advances only at a poll. |
| orders from the live page | The form's button moves by 17 px about 0.8 s after a search, as the panel's text changes. A click that misses opens no dialog, which fits the one failure seen, "element not interactable". That failure was not reproduced. | The tests press Enter on it, after checking in one script that nothing covers it. |
| the browsers' drivers | Selenium picks a port that is free now. No failure was seen. | The port stays bound until the driver listens. |
| `test_replaced_sites.py` | `apply --wait-s 2` had to reach the historian in that time. | 10 s, as in the other tests. |
| a lockout across a power loss, on the page | The site had 2.8 real seconds to boot before the run ended. | 10 s. |

## Open

- A chaos run that is too slow for all its faults, even at [a quarter of its speed](checks-made-strict.md), counts as skipped.
- `test_a_reset_outlasts_a_replaced_disk_and_a_restart_of_the_historian` once counted two unknown volumes for one, under ASan with
  about a tenth of a core. It has passed every run since. A guess, that it depends on the meter moving before the new controller's first
  reading, was wrong: it passes with a pause there. [A pause just after the reset](open-limits-of-returns.md) causes it.
