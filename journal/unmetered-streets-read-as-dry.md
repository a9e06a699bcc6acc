# The page said "streets 0 m³" during a flood without a meter (AC6)

**Found by** a tester in a browser, in plain use of the pilot, which meters no manhole.

**Cause.** A node without a meter made only the river's total a lower bound.

**Fix.** It does so for the streets too. In a deployment, that figure therefore nearly always reads "at least".

**Test.** `test_the_flooding_is_a_lower_bound_without_a_meter`, not run to its end without the fix. The tester's script exits 0.
