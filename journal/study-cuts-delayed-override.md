# A study cuts the record within an override that an outage has delayed (TT10)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: low. Source paths are under `src/`.

**Promises.** STU2 ("a cut follows 12 h without rain, fault or order").

**How it shows.** An override of 100 h is scheduled during a `historian_outage`, so it starts 49 h late. The study drops its end at a cut: CSO_R2 spills 15,175 m3
under `passive`, against 18,593 in an unbroken run, with exit status 0. It needs a delay of over 12 h.

**Cause.** The override's end is taken to be `time_s + for_s` (`analysis/study/record_cuts.cpp:36`), but it counts from when the historian takes it.

**Script.** `tests/known_bugs/scripts/study_cuts_delayed_override.py`
