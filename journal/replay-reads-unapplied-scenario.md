# `replay` reads the scenario's files as they are now, and not as last applied (TT9)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: low to medium. Source paths are under `src/`.

**Promises.** RPL1; `docs/replay.md`, `--scenario` defaults to "the one last applied".

**How it shows.** The operator edits `sites.csv` for an `apply --dry-run`, and applies nothing. The saving of a past shadow period goes from 231 to 35 m3,
with no warning. MT7 needs an `apply`; this needs none.

**Cause.** `deployment.toml` has only the scenario's path, with no checksum (`operations/deployment/deployment.cpp:59`, `analysis/replay/replay_model.cpp:120`).

**Script.** `tests/known_bugs/scripts/replay_reads_unapplied_scenario.py`
