# The verdict on harm accepted three kinds of foreign run

**Found by** the independent test of the clients. Longer runs of a 0.25 mm shower acquitted 5,602 m3 of final storage. Python accepted a `passive` run with another treatment outfall. A `passive` run without the stuck pump blamed `local` for 2,305 m3.

**Cause.** A summary identified only its whole rain, which a longer run may not share.

**Fix.** A summary names its treatment and other outfalls, and has checksums up to its end and up to 72 h before. Against `passive` only `actuator_stuck` is compared, since no other fault changes its flows.
We also found that a cluster's plant process did not pass `forcing_checksum` to the launcher, so its summary had 0 and matched no `passive` run.

**Test.** `test_longer_runs_must_match_until_the_shorter_ones_end` and `test_a_summary_alone_identifies_its_outfall_classes_and_stuck_actuators`.
