# Plans for open bugs (open)

**Status.** Partly done. See [p4-at-a-boot-and-beside-an-order](p4-at-a-boot-and-beside-an-order.md) for a pump's excess, [hidden-flow](hidden-flow.md) for the drowned gate, [runoff-filter](runoff-filter.md) for surges, [relative-store-path](relative-store-path.md) for `restore`, and [accounts-in-backups](accounts-in-backups.md) for `backup`'s writes.

Each plan is a design that has not been built or measured. Control has its own in [rain permits](rain-permits.md) and [slack for gauge errors](slack-for-gauge-errors.md).

## Orders

1. With two gateways and one historian, a gateway that is dead since its start refuses all overrides. A [second historian](several-historians.md) ends that. [Only a part of it can be fixed](final-states-from-the-site.md#a-dead-gateway-of-two-open).
2. The historian's orders still take 3,200 lines. If a PLC's slot held the author's account id, a lockout could replace its author's last one at the PLC.
   That would delete `lockout_replacement.*`, the evictions and the chains of successors.
3. Of several historians, only the one that took an override sends it, so its death leaves `unknown`. A peer could take over if it knew the remaining time, which the summaries could carry as an age.
   A `watch` reads an SQLite store only on its own machine. Serving the dashboard's queries over the peer channel would let one `watch` outlive either machine.
- `restore` could require `--store` for a [relative store](relative-store-path.md).

## Meters

1. Rivers log 96 idle readings a day, which [stay](five-years-of-history.md#idle-readings).
2. A repair replays a meter from the checkpoint before the damage to the end of its log. It could stop at the first later checkpoint whose state is unchanged, and shift the totals of the rest.
3. The simulated PLC has no fault bit or reset counter, so only `MeterQualityTest` and one deployment test cover them.
4. The meter code halves only if a measured volume requires both signals; see [meter-quality](meter-quality.md).

## Years of history

1. Orders are half of a start, and so of the 2.4 s pause in `revoke`. They are verified twice and all loaded. Load only those of `select_current_orders`, and leave the others to the scrubber.
2. `/api/state` passes over all orders and alarm actions. Keep a table of the current ones, written with each order.
3. `DeploymentMonitor::check_directory` parses `deployment.toml` under the requests' mutex, which is the likely cause of the median of 60 ms with 50 viewers. Move it to a thread, and then look for the stall of 3 s.
4. `backup` still writes `backup_keys`, its path and damage reports. Let it send only the path, and let the historian read the file's key sets on a thread. It should report the keys of damage too.
5. The ages at which levels are thinned are in `HistorianOptions::level_retention`, and not yet in `field.toml`.
6. Each scan of a period reads all 570,000 unpacked rows, and a report makes three. Summaries of blocks of row ids would skip them.

## Permits

1. A surge in a surcharged reach passes for runoff (journal/audit-of-permits.md). Average the estimate over the reach's period, and then excuse that revocation only by faults in the site's subtree.
2. In a cluster the audit checks only the two revocations, because a process can stall with no fault in the scenario. Take each site's missed deadlines from its trace, and count them as outages on a gauge's path.

## P4

1. A reboot forgets a pump station's excess. In seed 83201127 a run of 60 m3 was followed by a holding of 0, which drains none of it. After a reboot 16 minutes later the station spent its tolerance again.
   Replay the last runs from the log, as the gates' wear is, or begin a boot with the tolerance spent if the log shows a run since the last idle hour.
2. A movable weir, or a drowned gate with two opposite errors: [learn the offsets](slack-for-gauge-errors.md#light-rain-and-the-cost-of-the-worst-case).

## Control under failures

1. Sites that need a permit store nothing when a level wakes the mesh under dry gauges, as in an outage of the plant. A dry permit could allow storage for a level that has lasted; see [rest](rest-in-dry-weather.md).
   Also let a woken site that no gauge covers wait for its estimate of the runoff: in `RainPermit::update_state`, `awaits_map` then tests the flood flow. That entry has the measurement.
2. An island without a gauge stores nothing. Run the storage trial at half the depth too, and let a site whose permit has expired keep what passes.
3. A [standby at the inlet](islands.md#a-standby-controller-at-the-inlet), with the PLC's boot counter as its lock.
4. Subtract the drain of tanks that are left to the model from the commissioned flows.

## Memory

If the largest site's arena fills again: `prepared_command` (512 bytes) is needed for only one cycle.
