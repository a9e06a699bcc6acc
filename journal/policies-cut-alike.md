# A study reported harm that control does not cause

**Found by** a tester of the fixes of studies (VR1). It was a regression.

**How it showed.** A pump station with no link to the controlled network floods 732.8 m3 in unbroken runs of both policies. The study gave `mesh` 751.9 m3, and reported harm.

**Cause.** By default `passive` had a cut tolerance of 0 and `mesh` 0.5%, so only `mesh` lost the wet well's phase, and the errors no longer cancelled.

**Fix.** A first change ran `mesh` in sequence too if the model has pumps or rules, and the tester's town then gave 732.8 m3 for both. Other models still had a mismatch under `mesh` alone: 55 mL
in the test's town, but the tolerance allows 0.5% of a store's range at each cut. A study now has one tolerance.

**Cost.** A record that one core simulates in a minute or two no longer runs `mesh` in parallel by default.

**Tests.** `test_both_policies_are_cut_alike_in_a_town_without_pumps` and `test_the_phase_of_a_wet_well_is_no_effect_of_control`.
