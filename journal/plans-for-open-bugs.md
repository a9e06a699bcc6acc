# Plans for open bugs (open)

Each plan is a design that has not been built or measured. Control has its own in [rain permits](rain-permits.md) and [slack for gauge errors](slack-for-gauge-errors.md).

## Orders

1. With two gateways, one that is dead since the historian's start refuses all overrides. A second historian can hold the [second copy](overrides-and-a-dead-gateway.md).
2. The historian's orders still take 3,200 lines. If a PLC's slot held the author's account id, a lockout could replace its author's last one at the PLC.
   That would delete `lockout_replacement.*`, the evictions and the chains of successors.
3. Two historians that both restore a pending lockout both send it, which the version makes harmless. Only the one that took an override asks for its outcome, so its death leaves `unknown`.
   No test runs two at once.

## Meters

1. Store each epoch's clock offset in `StatusTable::add_status`, and give the differences to `SpillFinder`. That covers a clock step while the controller is down.
2. Log one `meter_reading` record at each boot, with the offset, the refresh period, the resolution and a hash of that point. That deletes the site-wide fingerprint and `estimate_max_pause_ms`.
3. Rivers log 96 idle readings a day. Store each boot's last status time first, and base `is_meter_silent` on it.
4. A replay scans the site's whole log, which five years of history cannot afford.
5. `RegisterProperty` seed 243813, beyond the 10,000 that run, had 0.3 m3 outside a marked interval. It was not traced.
6. The fault search's `device_checker` excuses a suspect step by any fault at any time. It should demand a fault in that interval.

## Permits

1. A surge in a surcharged reach passes for runoff (journal/audit-of-permits.md). Average the estimate over the reach's period, and then excuse that revocation only by faults in the site's subtree.
2. In a cluster the audit checks only the two revocations, because a process can stall with no fault in the scenario. Take each site's missed deadlines from its trace, and count them as outages on a gauge's path.

## Control under failures

1. Sites that need no permit never come to rest, which is why gates move on a dry day above an overflow that pump runs fill. Let them rest too wherever a gauge covers them. They would then store nothing in an outage of the plant, so that needs a switch.
2. An island without a gauge stores nothing. Run the storage trial at half the depth too, and let a site whose permit has expired keep what passes.
3. A [standby at the inlet](islands.md#a-standby-controller-at-the-inlet), with the PLC's boot counter as its lock.
4. Subtract the drain of tanks that are left to the model from the commissioned flows.

## Memory

If the largest site's arena fills again: `OutletGauges::readings_` (832 bytes) and `prepared_command` (512) are needed for only one cycle.
