# "Control would have saved" includes the spill that an override caused (TT5)

**Found by** a tester, at c8044460. Severity: medium. Source paths are under `src/`.

**Promises.** RPL1, RPL2.

**How it shows.** No fault. Every site is `local`, so the true saving is 0, and an operator holds G_R2 at 5%. The answer is "Control would have saved
151 m3 of 2,940 m3 (5.1%)", with a false `held_water`. Without the override it is 0.

**Cause.** `passive` gets the overrides and the stuck or locked pumps, and `mesh` none (`analysis/replay/replay.cpp:74`), but the answer is their difference
(`replay_answers.cpp:132`, `:136`). By the code, a pump that is stuck during a shadow pilot inflates that pilot's answer likewise.

**Fix.** The simulated controllers get what `passive` keeps, as scheduled orders (`convert_to_orders`).

| option | result |
| --- | --- |
| compare `mesh` with a fourth case that has no overrides either | Not built. It answers for a period that did not happen, and the page would have two baselines. |
| an override for each setting | Right for overrides. With four gates shut and locked it added 4,897 m3 for a true 0, because a safety limit suspends an override and not a lockout. |
| an override, and a lockout after one stroke if the actuator was immobile (chosen) | Both are within 0.5% of the true spill. The tester's case gives 2,973 m3 for 2,974. |

**The first version locked too late (YS4).** A tester shut four gates in rain and locked them out 400 s later. The replay waited for a stroke although they were shut, the flood level opened them meanwhile, and it locked them open: 2,898 m3 for a true 1,805.
An actuator that is in position is now locked at once. That leaves an error of 51 m3, or 2.8%, which misses the 0.5% of the other cases; we take it for the radio's delay, which the recorded times include already.
`test_simulated_controllers_lock_a_gate_where_it_was_locked` has the tester's bound of 4%. A lockout that another setting follows is released a minute early, so that its override is not refused.

A second reader confirmed that cause. With every simulated order 0, 15, 45, 60 and 90 s early, the saving was off by +42, +22, -17, -24 and -56 m3, at a spill of 2,934 without control; with 30 s it was within 0.5%.
A constant would fit only that city, since the delay grows with a site's hops. So it stays open: `test_orders_in_rain_leave_the_simulated_saving_within_half_a_percent`.

**Test.** `test_simulated_controllers_get_the_recorded_overrides`. Before the fix it gave savings of 2,028 m3 for 611, and -2,466 for 0.
