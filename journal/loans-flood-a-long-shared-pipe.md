# Loans still flood a long shared pipe (VC6)

**Status.** Open.

**Found by** a tester of the fix in [shared-pipes](shared-pipes.md). It is no regression: the fix of CL10 is incomplete.

**Promises.** BR11, HRM1.

**How it shows.** With `design_storm_mm_per_h = 0`, two tanks drain through a manhole without a site, which has 4 ha in 6 mm/h, and 2,000 m of 0.6 m pipe. The manhole floods 39 m3 (`passive` 0, c8044460 408), and the audit says `held`.
With 1,500 m and 5 ha it floods 10 to 17 m3 in three seeds, and nothing with a relay on the pipe. It was not seen at the defaults.

**Wrong guess.** From the source alone, we blamed the estimate of the runoff: a raise passes for a fall of the runoff until its water arrives. A trace shows an estimate of 100 L/s or more, above the true 67.

**Cause.** The pipe's capacity is 187 L/s, and the tanks' shares add up to 182. A pipe never takes the shares away, so the estimate can cut only 5 L/s. `shares.cpp` weighs a tank as a catchment that would fill it in a storm,
which is meant for tanks without one. Two tanks of 2,100 m3 then outweigh the manhole's 4 ha. So the shares flood this street, with or without a loan.

| pipe, m; diameter, m; area at the manhole, ha | 400; 0.5; 4 | 1,000; 0.6; 4 | 1,500; 0.6; 5 | 2,000; 0.6; 2 | 2,000; 0.6; 4 | 2,000; 0.6; 6 | 3,000; 0.8; 8 | 5,000; 0.8; 5 |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| flooding, m3; `passive` has none | 0 | 0 | 16 | 0 | 39 | 168 | 0 | 0 |

The length matters only through the capacity: the longest pipes flood nothing.

**Left to try.** Reserve for uncontrolled runoff its part by true catchments, and let a tank's volume weigh only against other granted branches. That changes the shares of most cities, so it needs the saving and the flooding measured again.
Letting a pipe cut below the shares is worse on paper: the estimate counts all of a site's runoff against each pipe, so any rain would shut the branches.

**Script.** `tests/known_bugs/scripts/loan_floods_long_shared_pipe.py`
