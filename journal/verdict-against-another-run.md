# Python's verdict on harm accepted any baseline

**Status.** Partly replaced. `passive` now obeys a scenario's orders; see [orders-in-the-baseline](orders-in-the-baseline.md).

**Found by** the independent test of the clients. `judge_harm(run, run)` returned `none` for a run that added 342 m3 of river spill, and so did the `passive` run of another storm.

**Cause.** The checks were in the `harm` command, and that of the rain read `run.json`, which a summary in Python does not have.

**Fix.** `require_matching_run` serves both, and a summary now has the checksum of its rain. Another model is still accepted, because a plan with new structures is judged against today's city.

**Test.** `test_judge_harm_refuses_any_baseline_but_the_passive_run_of_its_storm`.

## Orders in a comparison

A scenario's `[[operator]]` orders act under `mesh` and `local` only. We did not make `passive` obey them: it is defined as the model as written, with no controllers, and released programs rely on that.
`local` is the city's own operation with the orders, so it is the like-for-like baseline.
