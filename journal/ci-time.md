# The time of CI

## Problem

`.ci/run` took 39 to 52 minutes on 32 cores, of which the optimised suite took 5. The target is 20, with every test and seed.
Its stages ran in sequence, so each one's serial tail left 31 cores idle, and the first failure hid all later ones.

## Method

The machine had a load of 80 to 150, so these are CPU minutes, and wall times meant nothing. 20 minutes on 32 cores are 640.
"Sampled" is 8 source files and 4 test files, or 40% of the C++ tests and most pytest files, scaled to the whole. CPU time leaves out
daemons and browsers that a test never waits for.

| work | before | after |
| --- | --- | --- |
| optimised build with its profile and tests | 55, sampled | 41 |
| its tests | 70, sampled: 28 fault seeds, 7 GoogleTest, 35 pytest | the same |
| sanitizer build | 147, sampled | 91 |
| its tests | 180, at the 2.4 to 2.7 times of two fault seeds | the same |
| planted bugs | serial searches under ASan, not measured | 19 to build, 20 to search |
| clang-tidy 16 | 133, sampled | the same |
| spin, firmware | 2, 1 | the same |
| sum | over 600, with idle cores in between | 557, or 17.4 minutes if no core idles |

The wrong guess was that the tests dominate. Compiling and linting are half of the work, and the 2,000 GoogleTest tests are 1%.
Most process tests sleep: `test_service.py` took 150 s and 12 CPU seconds.

One whole run of 6f5a9c09 in a new checkout, with the packages installed, took **1,340 s, which misses the target**. Other work shared the machine for
much of it, and the suite had grown to 2,707 tests. Its 573 CPU minutes would take 17.9 minutes if no core idled.

| stage | wall, s | CPU, s |
| --- | ---: | ---: |
| `sanitize` | 1,336 | 18,086 |
| `lint` | 1,313 | 7,257 |
| `test` | 854 | 6,431 |
| `planted-bugs` | 642 | 2,306 |
| `spec` | 333 | 221 |
| `firmware` | 172 | 79 |

A later run in the same checkout, which compiled only a few files, passed in 991 s. 322d7f75 took 1,244 s in a new checkout on a
machine of its own, with 36,995 CPU seconds: 93% of 32 cores.

## The second round

**A profile of the fault search** was the largest gain, and should have come first: the tables above treat the tests' time as given.
Its client opens the store twice in each simulated minute. Each opening looked for a commit marker in the `-wal` file, twice, and a
simulation writes none. So it summed up to 32 MB each time: one seed made 965 such scans, with 1.25 million reads. The reader now
reads only the last 24 bytes of each frame until it finds a marker. Stopping at the first commit without one was rejected,
because `sqlite3` may commit to a real store too.

| change | CPU before, s | after, s | measured on |
| --- | ---: | ---: | --- |
| no scan of a `-wal` without markers | 15.9 | 3.0 | `fault_search --family standard --count 3 --races`, the latter at -O1 |
| clang-tidy 22, with the same list of checks | 6,880 | 2,351 | all files, one run each |

In a whole run of 5bbbe403, which has more tests, `lint` took 2,802 CPU seconds (7,728 at 322d7f75), `planted-bugs` 1,552 (2,589) and
`test` 5,606 (6,906). Other work kept the load above 100, so its wall times mean nothing.

clang-tidy 22 had 11 new findings. One suggests a reference to an element that the next line erases, so `--fix` is not safe.

**The longest chain** is the sanitizer build and then one case, which runs three policies on two plants twice. At 23 s a native run under
the sanitizers and 43 s on SWMM, that is up to 400 CPU seconds. Its runs with the storage trial are now a test of their own.
The profile of such a run is flat, with 13% in the largest function.

## Options

Seconds for a source file and a test file, means of the sample, without a precompiled header:

| options | source | test | verdict |
| --- | --- | --- | --- |
| g++, parsing only | 2.3 | 5.2 | what a precompiled header can save |
| g++ -O3 | 4.5 | 11.3 | with the header, and tests at -O1, the whole build's mean for a test file is 4.6 |
| g++ -O2, sanitized | 9.0 | 23.9 | with the header, and tests at -O1, the whole build's means are 6.9 and 11.6 |
| g++ -O1, sanitized | 6.7 | 18.4 | used for tests and for the layers with no inner loop |
| g++ -Og, sanitized | 5.3 | 13.8 | would save up to 15 minutes more in the tests; its run time was not measured |
| clang++ 16 -O1, sanitized | 5.4 | 12.6 | not used: it is not the product's compiler, and its order of evaluation may draw other scenarios from a seed |
| clang-tidy 16 | 10.0 | 16.8 | replaced |
| clang-tidy 22 | 3.8 | 8.0 | in use; see above |

Debian 12 has clang-tidy 22, which no longer matches its checks against system headers.

`ASAN_OPTIONS=malloc_context_size=2:quarantine_size_mb=64` changed two seeds by +9% and -6%, which is noise. Sanitizing only 50 seeds
would save about 70 minutes, but drops a check.

## Decisions

- **All stages run at once, by priority.** Tests in real time are at nice 0, the sanitizer build at 5, suites that only compute at 10,
  and clang-tidy at 19. Its 680 short jobs fill every gap. The first version put all of lint and the firmware at a low priority; by the
  scheduler's weights their serial steps would have had a few percent of a core, and clang-tidy would have started last.
- **One test for each pytest function.** Browser files, and files with a shared fixture, stay whole, because each process would
  repeat seconds of set-up. A comparison with `pytest --collect-only` found all 958 items registered.
- **Order by kind, not by a table of durations**, which would go stale.
- **Planted bugs have an optimised build.** Each searches 1,000 seeds with four jobs, and stops at the first that shows it. A wider search could
  mistake a true failure for the planted one (P4 broke in 5 of 2,000 new seeds), so the seed must not fail in that way without the bug.
  All 40 were caught. The rarest were `release_ends_by_date`, `orders_wait_for_clock` and `always_draw_overflow_share`.

## Result

A fresh clone of e8612509, with no compiler cache and the packages installed, took 998 s on 32 cores. Two other jobs ran beside it.

| stage | wall, s | CPU, s |
| --- | --: | --: |
| sanitize | 994 | 17,324 |
| test | 547 | 5,805 |
| lint | 609 | 2,719 |
| planted-bugs | 464 | 1,845 |
| spec | 237 | 231 |
| firmware | 99 | 73 |
