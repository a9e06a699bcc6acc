# A release that waits at its password prompt ends a later lockout (TL11)

**Status.** Fixed; see [release-at-its-prompt](release-at-its-prompt.md).

**Found by** a tester, at c8044460. Severity: medium to high. Source paths are under `src/`.

**Promises.** ORD7 and docs/orders.md ("what your name held on the asset when you started the command ... exits 2 if you have given an order since"), ORD2.

**How it shows.** One historian, and no fault. A crew shares its account, as the manual advises. One member starts `stormmesh release URL G_R2 --by NAME` and is held up at the prompt. 60 s later another locks the gate again, is answered
`acknowledged`, and may start work. When the first enters the password 120 s after that, the release ends the new lockout, exits 0, and the gate is free. The same line serves `release DIR`.

**Cause.** `apps/commands/order.cpp:48` restarts `age_timer` after the prompt, on purpose ("The order is given once its password is"), against the manual.

**Script.** `tests/known_bugs/scripts/release_at_prompt_ends_later_lockout.py`
