# A later storm in a runoff or RDII file counted as stored water

**Found by** a search for the mistake of `later-storm-in-interface-file.md`. The verdict's longer runs took in a storm at 75 h.

**Cause.** Only SWMM reads these files, and it computes all RDII before its first step, so stopping the gauges had no effect.

**Fix.** The longer runs get a copy of the runoff file that is dry from the scenario's end, and SWMM's RDII file is then read no further.

**Tests.** `test_a_later_storm_in_an_rdii_file`, `test_a_later_storm_in_a_runoff_file`, `test_the_rdii_of_later_rain`.

**Cost.** The recession of the last storm ends there too, in both runs alike.
