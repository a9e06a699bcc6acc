# "Control would have saved" includes the spill that an override caused (TT5)

**Status.** Open.

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** RPL1, RPL2.

**How it shows.** No fault. Every site is `local`, so the true saving is 0, and an operator holds G_R2 at 5%. The answer is "Control would have saved
151 m3 of 2,940 m3 (5.1%)", with a false `held_water`. Without the override it is 0.

**Cause.** `passive` gets the overrides and the stuck or locked pumps, and `mesh` none (`analysis/replay/replay.cpp:74`), but the answer is their difference
(`replay_answers.cpp:132`, `:136`). By the code, a pump that is stuck during a shadow pilot inflates that pilot's answer likewise.

**Script.** `tests/known_bugs/scripts/replay_credits_override_to_mesh.py`
