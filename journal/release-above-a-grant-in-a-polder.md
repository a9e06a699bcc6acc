# A site that was not full released more than its grant (open)

**Found by** the last measurement of the savings, at adc008d6. In `polder-1002` of the twelve towns, with unrestricted storage and no fault, `A2M013` released 104 L/s under `safety` against an allocation of 61 L/s.
Its depth was 0.99 m, and it is full at 1.50 m. That is one violation in 397,240 checks of the run.

It shows only with the scenario's own seed: not with seeds 1 to 12, and with none of those 13 at aaf836dc. So it is not known whether a fix caused it, or only changed the draws. It was not traced, and no fix was tried.

**Test.** `test_unrestricted_storage_keeps_p4_in_a_polder`, an expected failure.
