# A study cuts the record within an override that an outage has delayed (TT10)

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** STU2 ("a cut follows 12 h without rain, fault or order").

**How it shows.** An override of 100 h is scheduled during a `historian_outage`, so it starts 49 h late. The study drops its end at a cut: CSO_R2 spills 15,175 m3
under `passive`, against 18,593 in an unbroken run, with exit status 0. It needs a delay of over 12 h.

**Cause.** The override's end is taken to be `time_s + for_s` (`analysis/study/record_cuts.cpp:36`), but it counts from when the historian takes it.

**Fix.** An override that is scheduled during faults is taken to start when they end. That holds for faults of any kind, which can only cost a cut.

**Test.** `test_an_override_that_an_outage_delays_is_not_cut`, which had a cut at 159 h before. The tester's study now has the unbroken run's 18,593 m3.
