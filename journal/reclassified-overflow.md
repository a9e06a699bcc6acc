# A node that `apply` made an overflow kept its old class

**Found by.** The independent test of clients.

**How it showed.** After `apply` added a junction to `overflows`, 12 m3 spilled there and `spills.csv` had no row. Every later `watch`
stayed in `waiting`. A node that left `overflows` kept its flooding in `spills.csv`.

**Cause.** The planner set a totaliser's class only once. `watch` took the class from the scenario, and refused a store that differed.

**Fix.** A node that changes its class gets a further totaliser for the same meter and register, and totals are kept by node and class.
Changing the class in place was rejected, because it would take reported spills out of `spills.csv`. The cost is one totaliser for each change.

A pass through the other inputs of `apply` found two more that it accepted and ignored. `[radio] statuses` was overwritten with the
installed value. Under the standard map, an outfall that became clean water or treatment was still metered as river spill.

**Tests.** In `test_applied_changes.py`: `test_a_spill_counts_in_the_class`, `test_a_change_of_class_moves_no_register` and
`test_the_statuses_of_the_radio`.
