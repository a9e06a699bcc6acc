# A clock that is 10 s ahead makes every reader prefer a cut-off historian (TL2)

**Status.** Fixed; see [store-choice](store-choice.md).

**Found by** a tester, at c8044460. Severity: high. Source paths are under `src/`.

**Promises.** HIS5, HIS1, DEP1 (programs share no clock), PAG1.

**How it shows.** The same two stores. The first historian's clock is 10 real seconds ahead, and it is cut off from every site. R2 spills. Both `watch` processes, also the one beside
the healthy historian, stay `running`, show all ten sites `down`, have no `spill`, and export R2's counter as 0. With equal clocks both change to the healthy store.
At 5 s it showed in both runs, in one of them at only one `watch`. By the code, an empty store in `catching_up` wins in the same way.

**Cause.** `store_selector.cpp:57-58` calls a store stopped if its `heartbeat_ms` is 4 s behind another's, although both advance and they are on different clocks.
That outranks `is_catching_up` and `is_cut_off` (`:62`). `lacks_statuses` compares times of two clocks too.

**Script.** `tests/known_bugs/scripts/fast_clock_selects_cut_off_store.py`
