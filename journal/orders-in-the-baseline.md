# The effect of orders counted as control's

**Found by** the independent test of studies. An override that shuts a gate gave `mesh` the verdict "harm".

**Cause.** Controllers carry out `[[operator]]` orders, and `passive` had none. `equal-filling` and Python controllers ignored orders too.

**Fix.** With orders, `passive` runs the controllers of `local`, which move nothing else. Applying orders directly to the plant lost: it
would repeat their rules, and would not delay an order behind the scenario's faults. The other two policies refuse orders.

**Test.** `test_the_effect_of_an_order_does_not_count_as_that_of_control`. Tests that used an order to make `mesh` store water now use a
model in which it does so by itself.

**Cost.** Such a `passive` run takes as long as one of `local`.
