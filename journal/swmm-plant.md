# EPA SWMM behind the plant interface

All figures are from SWMM 5.2.4, whose source was read for each call.

## Stepping

`swmm_stride(5)` would land exactly on each sample, but it turns Lindmere's 2 s steps into 2, 2 and 1 s: a fifth more
steps, and no longer the calibrated run. It also hides the steps, and flows must be integrated over each one because the API
has no volumes. So SWMM steps freely and stops at the step nearest to the sample. `passive` then reproduces the stand-alone
total of the six storms to the cubic metre, 1,375,904.

The first version integrated with rectangles. On 30 public models the inflow, outfall and flood volumes matched SWMM's
report within 0.25%, except for one whose flooding was 12,859 m3 against 12,537. The first guess was ponded water, but that
model has no ponding. SWMM's report uses the trapezoidal rule, and the model's steps vary and 83% of them do not converge.
With the same rule it gives 12,537, and all 30 models match within 0.1% of their inflow.

The API has no conduit volume either. Area at the reported mid-depth is not what SWMM counts, and `swmm_getLinkResult`
exists only in one fork. `massbal_getStorage` is not in the public header, but it is the report's own figure.

## Rules on a driven link

A link must follow the model's rules until a controller takes it, and again after a hardware trip. SWMM cannot switch a
rule off, and its rules override `swmm_setValue`.

| option | verdict |
| --- | --- |
| Delete those rules | a trip would leave the link where it was, which is not what the model does |
| Evaluate the rules outside SWMM | a second rule engine, without SWMM's expressions and PID state |
| Redirect the actions to a stand-in pump between two dry nodes, and copy its setting | chosen; one routing step late |

With no command, a model with rules on a gate and a pump spills within 1 m3 of the untouched one. The first version failed
with "undefined object": SWMM checks an action against the link's type while it reads, so the stand-in must come before the
rules in the file. Reading the source had not shown that; the test against the real library did.

## SWMM holds water that it does not report

Under an early central rule on `frontal`, at 6.5 h and at the same depths, SWMM had spilled 90,800 m3 and the first native
solver 127,100. SWMM reported 162,000 m3 in storage, the native solver 147,600, and SWMM's continuity error stood at +6.2%,
another 23,000 m3. By 24 h such errors are back under 1%. So a run must include its drain-down before its continuity error
means anything, and agreement under `passive` says little about agreement under control. The native solver was changed as
a result (`plant-storage.md`).

## EXTRAN

Confirmed: it flatters control. A generated city of 600 sites, `cells` storm, spill in m3:

| | `passive` | `equal-filling` | continuity error |
| --- | ---: | ---: | ---: |
| SWMM, `SLOT` | 43,937 | 17,694 | -0.12% |
| SWMM, `EXTRAN` | 43,559 | 15,720 | -0.29% |
| native, on the `EXTRAN` file | | 17,771 | 0 |

The continuity error gives no warning of the 11%. A controlled run therefore uses `SLOT` where a commissioned gate stands at
a storage node. The cost is that `passive` and the controlled run differ in method, worth 0.9% here. Other models keep their
own method.

## Resuming

A hot start file holds single-precision values and no solver history, so a resumed run would show other totals than the
killed one had. The plant replays its journal from time 0 instead, which is exact and slow.

## One physics

The decision above, that only controlled runs take `SLOT`, was wrong. The cost of 0.9% was measured on one generated city. On a
sealed tank, a gate that never moves changed the flooding from 1,206 to 2,119 m3, and over Astlingen's year control read +1.6% where it is
-18%. The same held for the 5 s cap on the routing step.

| option | verdict |
| --- | --- |
| The model's own method under every policy | `passive` stays the calibrated run, but `EXTRAN` flatters control by 11 to 16% |
| `SLOT` for `passive` only inside `compare` | two runs made by hand would still differ |
| Options that depend on the city and never on the policy | chosen |

A model without actuators or without a treatment outfall can run only `passive`, and keeps its options.

## The ledger

Summing the API's lateral inflows netted withdrawals against inflow, and counted the backflow of a street inlet as flooding and again
as inflow. Between `[EVENTS]`, links keep their last flow although nothing is routed. The system's flows now come from
`StepFlowTotals`, which SWMM's report sums, and nodes only split the outflow and the flooding. That also removes two calls for each node
and step while nothing floods.

## The warm-up

The warm-up moves `START_DATE` back, and with it everything that counts from the start. Adding the warm-up's length to the constant
in a premise would mend `SIMULATION TIME > 4` but not a curve or an expression of that time. The premises instead use an expression
that is negative until the true start, as the native plant's clock is. Undated series, in files too, get explicit dates.
