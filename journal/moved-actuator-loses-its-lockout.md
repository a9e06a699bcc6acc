# An actuator that passed to another site lost its lockout

**Found by.** The independent test of the operator's tools.

**How it showed.** After a site's node was renamed, an override moved its locked-out gate under a new PLC. Under the same PLC the lockout lost its owner.

**Cause.** Orders are keyed by site and actuator index, and a renamed site is a new one.

**Fix.** `apply` and the historian refuse the change while the actuator has an order whose end has not been sent. A pending release suffices, so a dead
site can be replaced. While both sites are in service, new lockouts and overrides are refused. Copying the orders to the new site was rejected:
the gateways' copies and the PLC's registers name the old one, so a refill could revive or lose them.

The test of this fix found two more faults. A historian that was catching up saw no lockout; it now refuses too, unless it has no gateway
in service: that catch-up never ends, and blocked the only gateway's replacement. Of two retired sites with one link, a
release always went to the later, so the refusal could not be lifted; it now goes to the one with the order.
`apply` also trusted a leftover store in the deployment's directory; it now leaves the check to a historian that uses another.

**Tests.** `tests/deployment/test_replaced_sites.py`.

**Cost.** The actuator takes no order from the first `apply` until the rollout is complete.
