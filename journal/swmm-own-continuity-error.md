# Bellinge gets no verdict on SWMM (open)

**Found by** a study of Bellinge. SWMM loses 2.3% of its water, so the verdict on harm is at best `undecided`.

**Cause.** The error is that of stand-alone SWMM 5.2.4 on the model as written, over its 6 h. Three options were tried:

| option | continuity error |
| --- | ---: |
| none | 2.33% |
| `ROUTING_STEP 0.5`, for 4 | 2.33% |
| `HEAD_TOLERANCE 0.0001`, for 0.0015 | 2.34% |
| `SURCHARGE_METHOD SLOT` | 0.77% |

So no setting of the solver's accuracy helps. `SLOT` is other physics than the model was calibrated with, and is left to its owner. Accepting two runs with
equal errors was rejected: the verdict allows 0.5% of the inflow as added spill, and nothing shows where either run lost 2.3%.

**Test.** `test_a_model_with_its_own_continuity_error_is_undecided_and_says_why`. An error of 2.3% can hide an excess of 0.5%, so `undecided` is the right answer.
