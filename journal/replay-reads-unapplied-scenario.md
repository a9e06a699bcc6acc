# `replay` reads the scenario's files as they are now, and not as last applied (TT9)

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** RPL1; `docs/replay.md`, `--scenario` defaults to "the one last applied".

**How it shows.** The operator edits `sites.csv` for an `apply --dry-run`, and applies nothing. The saving of a past shadow period goes from 231 to 35 m3,
with no warning. MT7 needs an `apply`; this needs none.

**Cause.** `deployment.toml` has only the scenario's path, with no checksum (`operations/deployment/deployment.cpp:59`, `analysis/replay/replay_model.cpp:120`).

**Fix.** `commission` and `apply` keep the contents of the scenario, its models, its sites and its node limits in `scenario.bin` (format 1), and `replay` loads those.
They are the bytes that the command itself parsed, so an edit during a long `apply` does not enter them.

A checksum and a refusal would have been smaller, but the operator would have had to find the old files. The files that a model itself names, such as a time series, are still read as they are now:
they are data that grow, and a later period needs their later rows. A directory of an earlier release has no `scenario.bin` until its next `apply`.

**Test.** `test_files_that_change_without_an_apply_change_no_replay`. Before the fix the saving went from 1,007 to 382 m3. The tester's script passes too.
